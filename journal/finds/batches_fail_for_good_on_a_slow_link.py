"""With round trips of 10 ms, a cache of 1 GiB takes batches of 256 MiB with the default timeout, and evicts when it is full.
CONTROL=1 has round trips of 1 ms."""
from lib import *
import slow_link
from tenure.cache import Cache

slow_link.RTT = 0.001 if os.environ.get("CONTROL") else 0.01
with slow_link.slow(Cluster(hosts=1, size="64GiB", transport="tcp")) as c:
    cache, page, stored = Cache(c.dir, 0, capacity=GiB), bytes(BLOCK), []
    keeper = cache.stats().keeper_pid
    for batch in range(8):
        stored.append(sum(cache.set_many((f"{batch}-{n}", page) for n in range(128))))
        time.sleep(1.5)
    check(stored == [128] * 8, f"of each batch of 128, these were stored: {stored}")
    os.kill(keeper, signal.SIGKILL)
    cache.close()
finish()
