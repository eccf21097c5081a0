"""A refused worker wants only what it holds, 0.5% of the pool and a claim or two, however often it retries; a lack of a run counts for nothing.
CONTROL=1: it retries twice a second."""
from lib import *
import collections, threading
PAUSE = .5 if os.environ.get("CONTROL") else float(os.environ.get("PAUSE", .005))
with Cluster(hosts=2, size="8GiB") as c, c.connect(0) as w, c.connect(0) as sibling, c.connect(1) as other:
    pins = [x for x in other.claim_many([1] * 4096) if x.blocks[0] % 128 == 0]; time.sleep(1.5)  # 32 lasting blocks: no run of 256 can exist
    held, sizes, done = collections.deque(), [], False
    def cache():
        while not done:
            try: held.append(w.claim(4, evict=lambda: held.popleft() if held else None))
            except tenure.Refused: pass
            sizes.append(4 * len(held)); time.sleep(.0005)
    thread = threading.Thread(target=cache); thread.start(); time.sleep(3)
    before, outcomes, end = sizes[-1], collections.Counter(), now() + 25; sizes[:] = [sizes[-1]]
    while now() < end and sizes[-1] > before // 4:
        try: sibling.claim(256, contiguous=True); outcomes["granted"] += 1
        except tenure.Refused as e: outcomes[e.reason] += 1
        time.sleep(PAUSE)
    done = True; thread.join()
    check(min(sizes) > before - 1500, f"the cache had {before} blocks, and fell to {min(sizes)}; the sibling's claims: {dict(outcomes)}")
finish()
