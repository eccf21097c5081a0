import sys,os,time,argparse,statistics
from data_speed import *
from timing import median_seconds
from tenure.cache import Cache
os.environ["PATH"] = f"{TENURE.parent}:{os.environ['PATH']}"
with Stage(argparse.Namespace(cores=4,round_trip_ms=0,only='',pass_mib=1)) as s:
    d,p=s.cluster(BUILD,'encrypted',['--hosts=2','--share-cache'])
    os.sched_setaffinity(0,s.worker_cores)
    c=Cache(d,0,shared=True,timeout=10); c1=Cache(d,1,shared=True,timeout=10)
    out=[]
    for n,size in (1,64),(256,1000),(256,4096),(64,16384),(64,40960),(1,128<<10),(1,643<<10),(1,32<<20):
        ks=[f'{size} {k}' for k in range(n)]; assert all(c.set_many((k,os.urandom(size)) for k in ks)); bs=[bytearray(size) for k in ks]
        def f(x): assert all(x.get_many_into(ks,bs))
        out.append(f'{n}x{size}: '+'/'.join(f'{median_seconds(lambda:f(x),.2)*1e6:.0f}' for x in (c,c1)))
    print(BUILD.name,*out,sep='  '); c.close(); c1.close()
