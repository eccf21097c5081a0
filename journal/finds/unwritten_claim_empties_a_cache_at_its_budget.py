"""Blocks that nobody writes need no memory, so another host's claim of them costs a cache nothing in a pool with free blocks. CONTROL=1: no such claim."""
from lib import *
import collections
with Cluster(hosts=2, size="128GiB", device={"memory_budget": '"50MiB"'}) as c, c.connect(0) as w, w.reserve() as reserve:
    held, seen, data = collections.deque(), collections.Counter(), bytes(256 << 10)
    def run(seconds):
        end, low = now() + seconds, len(held); seen.clear()
        while now() < end:
            try: claim = reserve.take(1, evict=lambda: held.popleft() if held else None); claim.write(0, data); held.append(claim); seen["stored"] += 1
            except tenure.Error as e: seen[e.reason] += 1
            claim = None; low = min(low, len(held)); time.sleep(.002)
        return low
    run(4); before = len(held)
    big = None if os.environ.get("CONTROL") else c.connect(1).claim(8192)  # an eighth of the pool, not written
    low = run(6)
    check(low > before // 2, f"the cache had {before} claims, fell to {low}, and has {len(held)} after 6 s: {dict(seen)}")
finish()
