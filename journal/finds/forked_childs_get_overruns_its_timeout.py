"""With a silent device, a get waits one `timeout`, also in a forked child that shares the Cache. CONTROL=1 makes the call in the parent."""
from lib import *
from tenure.cache import Cache

with Cluster(hosts=1, size="1GiB") as c:
    cache = Cache(c.dir, 0, timeout=0.1)
    assert until(lambda: cache.set("k", b"v")) is not None
    keeper = cache.stats().keeper_pid
    c.send("pool", 0, signal.SIGSTOP)
    began = now()
    if os.environ.get("CONTROL"): cache.get("k")
    elif pid := os.fork(): os.waitpid(pid, 0)
    else: cache.get("k"); os._exit(0)
    check(now() - began < 0.6, f"a get with timeout=0.1 took {now() - began:.1f} s")
    c.send("pool", 0, signal.SIGCONT)
    os.kill(keeper, signal.SIGKILL)
    cache.close()
finish()
