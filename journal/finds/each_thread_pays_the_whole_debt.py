"""A cache that must shrink, for a newcomer's share or a lower quota, shrinks by that much once, however many threads insert. CONTROL=1: one thread."""
from lib import *
import collections, threading
THREADS = 1 if os.environ.get("CONTROL") else 4
with Cluster(hosts=2, size="8GiB") as c, c.connect(0) as w, c.connect(1) as other:
    held, sizes, done = collections.deque(), [], False
    def evict():
        time.sleep(0)  # as a lock or a log line would, it lets other threads run
        try: return held.popleft()
        except IndexError: return None
    def cache():
        while not done:
            try: held.append(w.claim(4, evict=evict))
            except tenure.Refused: pass
            sizes.append(4 * len(held)); time.sleep(.001)
    threads = [threading.Thread(target=cache) for _ in range(THREADS)]; [t.start() for t in threads]; time.sleep(3)
    try:
        before = sizes[-1]; sizes.clear(); other.claim(1500, wait=True); time.sleep(2)
        check(min(sizes) > 2000, f"another host claims 1,500 of 4,096 blocks: the cache fell from {before} to {min(sizes)}")
        time.sleep(2); before = sizes[-1]; sizes.clear(); c.cli("quota", 0, 2600 * BLOCK, must=True); time.sleep(2)
        check(min(sizes) > 2000, f"its quota becomes 2,600: it fell from {before} to {min(sizes)}")
    finally: done = True; [t.join() for t in threads]
finish()
