import sys,os,time,subprocess,argparse,statistics,json
from data_speed import *
from tenure.cache import Cache
import numpy
if sys.argv[1]=='child':
    d,head=sys.argv[2],int(sys.argv[3])
    buf=numpy.ones((64,4<<20),numpy.uint8)
    t=time.perf_counter(); c=Cache(d,head,shared=True,timeout=10); out=[time.perf_counter()-t]
    time.sleep(float(os.environ.get('GAP',0.05)))
    for rep in range(3):
        if rep==2: time.sleep(6.5) if os.environ.get('IDLE') else 0
        for i in range(0,32,8):
            t=time.perf_counter(); assert all(c.get_many_into([str(k) for k in range(i,i+8)],buf[i:i+8])); out.append(time.perf_counter()-t)
    print(json.dumps(out)); sys.exit()
os.environ["PATH"] = f"{TENURE.parent}:{os.environ['PATH']}"
for rtt in map(float,sys.argv[1:]):
  with Stage(argparse.Namespace(cores=4,round_trip_ms=rtt,only='',pass_mib=1)) as s:
    d,p=s.cluster(BUILD,'encrypted',['--hosts=2','--share-cache'])
    c=Cache(d,0,shared=True,timeout=10); c1=Cache(d,1,shared=True,timeout=10)
    for k in range(32): assert c.set(str(k),os.urandom(4<<20))
    for head in 0,1:
        r=[json.loads(subprocess.check_output(on(s.worker_cores,*os.environ.get('W','').split(),sys.executable,__file__,'child',d,head))) for _ in range(int(os.environ.get('N',7)))]
        print(rtt,head,'open/calls ms',*[f'{statistics.median(x)*1e3:.1f}' for x in zip(*r)],flush=True)
    c.close(); c1.close()
