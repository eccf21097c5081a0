"""Nothing is evicted for a claim that cannot have room: here by the takes of another thread. CONTROL=1: no such claim."""
from lib import *
import collections, contextlib, threading
CONTROL = os.environ.get("CONTROL")
with Cluster(hosts=2, size="8GiB", transport="tcp") as c, c.connect(1) as other:
    firm = other.claim(3072); time.sleep(1.5)  # 1,024 of 4,096 blocks are left
    for attempt in range(8):
        with c.connect(0) as w, w.reserve(16) as reserve:
            held, evicted = collections.deque(), []
            def evict():
                if held: evicted.append(1); return held.popleft()
            for _ in range(200): held.append(reserve.take(4, evict=evict))  # 800 blocks: there is room to spare
            def retry():
                while now() < end and not CONTROL:
                    with contextlib.suppress(tenure.Refused): w.claim(3000)
            end = now() + .6; thread = threading.Thread(target=retry); thread.start(); worst = 0
            while now() < end:  # one in, one out
                before = len(evicted); held.append(reserve.take(4, evict=evict)); worst = max(worst, len(evicted) - before)
                if len(held) > 200: held.popleft()
                time.sleep(.001)
            thread.join()
            check(worst < 20, f"one take of 4 blocks evicted at most {worst} of 200 claims")
        time.sleep(1.7)
finish()
