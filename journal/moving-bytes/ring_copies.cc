// Cold memory -> ring -> cold memory, on two cores, by several ways of copying.
#include <immintrin.h>
#include <sys/mman.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>
#include <algorithm>
using F=void(*)(char*,const char*,size_t);
void plain(char*d,const char*s,size_t n){memcpy(d,s,n);}
void strides(char*d,const char*s,size_t n){for(size_t i=0;i<n;i+=32768){memcpy(d+i,s+i,std::min<size_t>(32768,n-i));asm volatile("":::"memory");}}
template<int NT,int PF> void vec(char*d,const char*s,size_t n){size_t h=-(uintptr_t)d&63;memcpy(d,s,h);d+=h;s+=h;n-=h;
 for(;n>=64;n-=64,d+=64,s+=64){if(PF)__builtin_prefetch(s+PF);for(int k=0;k<64;k+=16){auto v=_mm_loadu_si128((__m128i*)(s+k));if(NT)_mm_stream_si128((__m128i*)(d+k),v);else _mm_store_si128((__m128i*)(d+k),v);}asm volatile("":::"memory");}memcpy(d,s,n);_mm_sfence();}
template<size_t B> void bounce(char*d,const char*s,size_t n){alignas(64) char t[B];size_t h=-(uintptr_t)d&63;memcpy(d,s,h);for(size_t i=h;i<n;i+=B){size_t m=std::min(B,n-i);asm volatile("":"+r"(m));memcpy(t,s+i,m);asm volatile(""::"r"(t):"memory");memcpy(d+i,t,m);}}
void head(char*d,const char*s,size_t n){size_t h=-(uintptr_t)d&63;memcpy(d,s,h);memcpy(d+h,s+h,n-h);}
void both16(char*d,const char*s,size_t n){memcpy(d,s+16,n-16);}
void pfw(char*d,const char*s,size_t n){for(size_t i=0;i<n;i+=1024){for(int k=0;k<1024;k+=64){asm volatile("prefetchw %0"::"m"(d[i+k+4096]));}size_t m=1024;asm volatile("":"+r"(m));memcpy(d+i,s+i,m);}}
char*map(size_t n,int f){return (char*)memset(mmap(0,n,3,f|MAP_ANONYMOUS,-1,0),1,n);}
int main(){size_t N=256<<20,P=256<<10;char*a=map(N,MAP_SHARED),*b=map(N,MAP_SHARED),*r=map(8<<20,MAP_SHARED);
struct V{const char*n;F in,out;size_t slots,off;std::vector<double>t;};
std::vector<V> vs;
for(size_t sl:{2}) for(V v:{V{"memcpy memcpy",plain,strides,0,16},V{"aligned",plain,strides,0,0},V{"off32",plain,strides,0,32},V{"head",head,strides,0,16},V{"both16",both16,strides,0,16},V{"prefetchw",pfw,strides,0,16},V{"bounce8",bounce<8192>,strides,0,16},V{"bounce32",bounce<32768>,strides,0,16},V{"bounce both",bounce<16384>,bounce<16384>,0,16},V{"nt+pf nt+pf",vec<1,2048>,vec<1,2048>,0,16},V{"nt+pf memcpy",vec<1,2048>,strides,0,16}}){v.slots=sl;vs.push_back(v);}
for(int k=0;k<9;k++)for(auto&v:vs){alignas(128) std::atomic<size_t> w=0;alignas(128) std::atomic<size_t> rd=0;auto t0=std::chrono::steady_clock::now();
 std::thread t([&]{for(size_t i=0;i<N/P;i++){while(i-rd>=v.slots)std::this_thread::yield();v.in(r+i%v.slots*P+v.off,a+i*P,P);w=i+1;}});
 for(size_t i=0;i<N/P;i++){while(w<=i)std::this_thread::yield();v.out(b+i*P,r+i%v.slots*P+v.off,P);rd=i+1;}t.join();
 v.t.push_back(N/1e9/std::chrono::duration<double>(std::chrono::steady_clock::now()-t0).count());}
for(auto&v:vs){std::sort(v.t.begin(),v.t.end());printf("%zu %-16s %.1f (%.1f to %.1f)\n",v.slots,v.n,v.t[4],v.t[0],v.t[8]);}}
