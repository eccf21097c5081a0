"""After SIGTERM to a keeper that a user started, the user starts the next. If the old one takes a second to end, as when a device stalls,
gets must hit again soon after it has. CONTROL=1 leaves out the stall."""
from lib import *
from tenure.cache import Cache

with Cluster(hosts=1, size="1GiB") as c:
    cache = Cache(c.dir, 0)
    assert cache.set("k", b"v")
    keeper = cache.stats().keeper_pid
    if not os.environ.get("CONTROL"): c.send("pool", 0, signal.SIGSTOP)
    os.kill(keeper, signal.SIGTERM)
    time.sleep(1.5)
    c.send("pool", 0, signal.SIGCONT)
    time.sleep(0.2)
    took = until(lambda: cache.get("k"), 30)
    check(took is not None and took < 3, f"gets hit again {took} s after the device was back")
    until(cache.stats)
    os.kill(cache.stats().keeper_pid, signal.SIGKILL)
    cache.close()
finish()
