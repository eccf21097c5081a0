// fluid model: L lines share one device equally
#include <bits/stdc++.h>
using namespace std;
double P(const char*n,double d){auto v=getenv(n);return v?atof(v):d;}
struct A{double arr,size,left,began=-1;};
struct Line{deque<A> q;double pace=0,paced=-9,act=0,press=-9,k=1,free_=-9,good=0;};
double TH=P("TH",.5),G=P("G",1),REC=P("REC",.1),MISS=P("MISS",2),KMAX=P("KMAX",32),ON=P("ON",1),SL=P("SL",.25),LO=P("LO",.5),MEM=P("MEM",0),PM=P("PM",0);
void run(int L,double C,double load,int smin,int smax,double secs){
 double res[4]={};int n=3;for(int seed=0;seed<n;seed++){
 mt19937 r(seed);uniform_real_distribution<>U;vector<Line> ls(L);double T=.5,dt=.001,mean=(smin+smax)*1.0,good=0,prompt=0,late=0,failed=0,noise=1;
 for(double t=0;t<2+secs;t+=dt){bool cnt=t>2;double rate=(cnt?load:1)*C/mean;
  if(U(r)<.05)noise=.6+.8*U(r);
  for(int a=poisson_distribution<>(rate*dt)(r);a--;){Line&l=ls[r()%L];double s=2*(smin+r()%(smax-smin+1)),ah=0;for(auto&x:l.q)ah+=x.left;
   bool pr=t<l.press,known=t-l.paced<T/2-T/16,no=false;
   if(!pr)l.k=1;
   double w=known?ah/l.pace:0,whole=known?(ah+s)/l.pace:0;
   no=pr?w>T/4||whole>.75*T:ah>0&&whole>T*9/8;
   if(ON&&pr&&l.k>1)no|=max(0.,l.free_-t)+w*l.k>SL*T;
   if(no){l.press=max(l.press,t+1);prompt+=cnt;}else l.q.push_back({t,s,s});}
  int N=0;for(auto&l:ls)N+=!l.q.empty();
  for(auto&l:ls){if(l.q.empty())continue;double p=C/N*noise;
   l.pace=t-l.paced>.25?p:l.pace+(p-l.pace)*max(dt/.1,dt/(l.act+dt));if(t-l.paced>.25)l.act=0;l.act+=dt;l.paced=t;
   l.free_=max(l.free_,t)+dt*l.k;
   double b=p*dt;
   while(l.q.size()>1){double ah=0;for(auto&x:l.q)ah+=x.left;if(l.act>T/16&&ah/l.pace>l.q.back().arr+T-t){l.q.pop_back();late+=cnt;l.press=max(l.press,t+1);}else break;}
   while(!l.q.empty()){A&x=l.q.front();if(x.began<0)x.began=t;double u=min(b,x.left);x.left-=u;b-=u;bool miss=t>x.arr+T;
    if(x.left>1e-9&&!miss)break;
    double s=t-x.began,e=s/T*x.size/max(1e-3,x.size-x.left);
    if(miss){failed+=cnt;l.press=max(l.press,t+1);}else if(cnt)good+=x.size,l.good+=x.size;
    if(t<l.press){double k0=l.k;
     if(MEM)l.k=pow(l.k,MEM)*pow(max(e,.05)/TH,G*min(1.,e/TH));else if(e>TH)l.k*=pow(min(e,MISS)/TH,G);else l.k*=exp(-REC*(1-e/TH)*(PM?min(1.,s*l.k/T*PM):1));
     l.k=clamp(l.k,1.,KMAX);l.free_+=s*(l.k-k0);if(l.k>1)l.press=max(l.press,l.free_+1+l.k*T);}
    l.q.pop_front();}
  }}
 double mn=1e18;for(auto&l:ls)mn=min(mn,l.good);
 res[0]+=good/C/secs/n;res[1]+=late/(prompt+late+failed+1)/n;res[2]+=failed/(prompt+late+failed+1)/n;res[3]+=mn*L/good/n;}
 printf("%3.0f/%2.0f/%2.0f ",100*res[0],100*res[1],100*res[2]);}
int main(){for(double secs:{3.,20.}){run(1,100,2,1,16,secs);run(32,3000,2,1,16,secs);run(32,1400,2,1,16,secs);run(32,1400,4,1,16,secs);run(32,1400,2,16,16,secs);run(128,3000,2,1,16,secs);run(512,3000,2,1,16,secs);printf("| ");}puts("");}
