"""A contiguous claim with evict= stops once its run is clear, and is granted, even after the worker was asked for blocks. CONTROL=1: it does not listen."""
from lib import *
import collections
CONTROL = os.environ.get("CONTROL")
with Cluster(hosts=2, size="2GiB") as c:  # 1,024 blocks, and one worker at a time
    for attempt in range(3):
        with c.connect(0) as w:
            requests = None if CONTROL else w.release_requests()
            held = collections.deque(sorted(w.claim_many([4] * 256), key=lambda x: x.blocks[0])); evicted = []
            def evict():
                if held: evicted.append(1); return held.popleft()
            for x in list(held)[1::2]: held.remove(x); x.release()  # half is free, in gaps of 4
            try: w.claim(512, contiguous=True)  # a plain try is refused, so the defragmenter asks for blocks
            except tenure.Refused as e: say("plain:", e.reason)
            request = requests.get(2) if requests else time.sleep(.3)
            say("asked for", request and (len(request.blocks), request.to_defragment))
            had = len(held)
            try: got = w.claim(600, contiguous=True, evict=evict)
            except tenure.Refused as e: got = e.reason
            check(isinstance(got, tenure.Claim) and held, f"a run of 600: {got!r}; evicted {len(evicted)} of {had} claims")
        time.sleep(2.5)
finish()
