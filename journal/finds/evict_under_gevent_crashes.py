"""`evict` runs with no lock held and may do anything, such as wait for the cache's lock. Under gevent that switches greenlets,
and the process must not crash. Needs Debian's python3-gevent (or GEVENT=its unpacked root). CONTROL=1 takes no lock."""
from lib import *

ROOT = os.environ.get("GEVENT", "deb")
USER = f"""import os, sys; sys.path.append("{ROOT}/usr/lib/python3/dist-packages")
from gevent import monkey; monkey.patch_all()
import gevent, threading, time, tenure
worker, lock = tenure.connect(sys.argv[1], 0), threading.Lock()
held = worker.claim_many([1] * 512)
def evict():
    if os.environ.get("CONTROL"): return held.pop(0)
    with lock: return held.pop(0)
def insert():
    for _ in range(10): held.append(worker.claim(4, evict=evict))
def report():
    with lock: time.sleep(0.05)
gevent.joinall([gevent.spawn(report), gevent.spawn(insert), gevent.spawn(insert)], raise_error=True)"""
with Cluster(hosts=1, size="1GiB") as c:
    env = {**os.environ, "LD_LIBRARY_PATH": f"{ROOT}/usr/lib/x86_64-linux-gnu"}
    status = subprocess.run([sys.executable, "-c", USER, c.dir], env=env, timeout=30).returncode
    check(status == 0, f"the worker ended with {status}")
finish()
