"""Caches with evict= go on storing once backing memory is used up. They drop a claim whose write fails. CONTROL=1: ample memory."""
from lib import *
import collections, threading
DEVICES, HOSTS = int(os.environ.get("DEVICES", 2)), int(os.environ.get("HOSTS", 1))
with Cluster(hosts=HOSTS, size=DEVICES * 2 * GiB, devices=DEVICES, device={"memory_budget": '"300MiB"' if os.environ.get("CONTROL") else '"50MiB"'}) as c:
    def cache(head, began=now()):
        with c.connect(head) as w:
            held, seen, data = collections.deque(), collections.Counter(), bytes(256 << 10)
            def evict():
                seen["evicted"] += 1
                return held.popleft() if held else None
            while now() < began + 12:
                if now() < began + 7: seen.clear()
                try: claim = w.claim(1, evict=evict); claim.write(0, data); held.append(claim); seen["stored"] += 1
                except tenure.Error as e: seen[e.reason] += 1
                claim = None; time.sleep(.002)
            check(seen["stored"] > seen["memory"], f"head {head}, the last 5 s of 12: {dict(seen)}; it holds {len(held)} claims")
    threads = [threading.Thread(target=cache, args=(h,)) for h in range(HOSTS)]
    [t.start() for t in threads], [t.join() for t in threads]
finish()
