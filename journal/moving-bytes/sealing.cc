// AES-256-GCM from and into cold memory, with and without prefetching.
#define LINUX
#include <intel-ipsec-mb.h>
#include <sys/mman.h>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <vector>
using u8=unsigned char;
u8*map(size_t n){return (u8*)memset(mmap(0,n,3,MAP_SHARED|MAP_ANONYMOUS,-1,0),1,n);}
int main(){IMB_MGR*m=alloc_mb_mgr(0);init_mb_mgr_auto(m,0);static gcm_key_data k;u8 key[32]{},iv[12]{},tag[16];IMB_AES256_GCM_PRE(m,key,&k);
size_t N=256<<20,R=65536;u8*a=map(N+R),*r=map(1<<20);
struct V{const char*n;bool enc;size_t off,step,ahead;int mode;std::vector<double>t;};std::vector<V>vs;
for(bool e:{true,false})for(V v:{V{"hot",e,4,0,0,3},V{"direct",e,4,0,0,0},V{"aligned",e,0,0,0,0},V{"memcpy too",e,4,0,0,2},V{"768/2k",e,4,768,2048,1},V{"1536/4k",e,4,1536,4096,1},V{"3072/6k",e,4,3072,6144,1},V{"6144/6k",e,4,6144,6144,1},V{"page heads",e,4,0,0,4}})vs.push_back(v);
for(int p=0;p<7;p++)for(auto&v:vs){auto t0=std::chrono::steady_clock::now();gcm_context_data c;
for(size_t i=0;i<N/R;i++){u8*cold=a+(v.mode==3?0:i*R),*hot=r+i%4*R+v.off,*in=v.enc?cold:hot,*out=v.enc?hot:cold;
 auto one=v.enc?m->gcm256_enc:m->gcm256_dec;
 if(v.mode==4)for(size_t q=0;q<R;q+=4096)for(int z=0;z<256;z+=64)__builtin_prefetch(cold+q+z);
 if(v.mode==2){if(v.enc)memcpy(hot,cold,R);one(&k,&c,hot,hot,R,iv,0,0,tag,16);if(!v.enc)memcpy(cold,hot,R);}
 else if(v.mode!=1)one(&k,&c,out,in,R,iv,0,0,tag,16);
 else{m->gcm256_init(&k,&c,iv,0,0);for(size_t o=0;o<R;o+=v.step){size_t n=std::min(v.step,R-o);for(size_t q=0;q<n;q+=64)__builtin_prefetch(cold+o+v.ahead+q);(v.enc?m->gcm256_enc_update:m->gcm256_dec_update)(&k,&c,out+o,in+o,n);}(v.enc?m->gcm256_enc_finalize:m->gcm256_dec_finalize)(&k,&c,tag,16);}}
v.t.push_back(N/1e9/std::chrono::duration<double>(std::chrono::steady_clock::now()-t0).count());}
for(auto&v:vs){std::sort(v.t.begin(),v.t.end());printf("%s %-12s %.1f (%.1f to %.1f)\n",v.enc?"seal":"open",v.n,v.t[3],v.t[0],v.t[6]);}}
