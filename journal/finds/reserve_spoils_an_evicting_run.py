"""A contiguous claim with evict= that fits the pool is granted, or evicts nothing, even if its worker has a reserve. CONTROL=1: no reserve."""
from lib import *
import collections
CONTROL = os.environ.get("CONTROL")
with Cluster(hosts=2, size="2GiB") as c:  # 1,024 blocks, and one worker at a time
    for attempt in range(4):
        with c.connect(0) as w:
            held, evicted = collections.deque(), []
            def evict():
                if held: evicted.append(1); return held.popleft()
            reserve = None if CONTROL else w.reserve(16)
            for i in range(600 + 10 * attempt):  # the README's cache: it fills the pool, and replaces its oldest
                held.append(reserve.take(4, evict=evict) if reserve else w.claim(4, evict=evict)); time.sleep(.0005)
            had = len(held); evicted.clear()
            try: got = w.claim(768, contiguous=True, evict=evict)
            except tenure.Refused as e: got = e.reason
            check(isinstance(got, tenure.Claim) or not evicted, f"a run of 768: {got!r}; evicted {len(evicted)} of {had} claims; the reserve has {reserve and reserve.block_count}")
        time.sleep(2.5)
finish()
