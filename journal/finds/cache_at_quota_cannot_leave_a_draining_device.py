"""While a device drains, an insert with evict= that fits the host's quota is granted: victims on that device free quota. CONTROL=1: no drain."""
from lib import *
import collections
CONTROL = os.environ.get("CONTROL")
with Cluster(hosts=2, size="4GiB", devices=2) as c, c.connect(0) as w:
    held, evicted = collections.deque(), []
    def evict():
        if held: evicted.append(1); return held.popleft()
    c.cli("device", "drain", 1, must=True)  # as if device 1 were added later: the cache fills on device 0
    c.cli("quota", 0, 400 * BLOCK, must=True); time.sleep(1)
    for _ in range(30): held.append(w.claim(64, evict=evict))
    c.cli("device", "undrain", 1, must=True)
    say("it holds", sum(len(x.blocks) for x in held), "blocks, on devices", {x.blocks[0] // 1024 for x in held})
    if not CONTROL: c.cli("device", "drain", 0, "--wait", "10ms")
    time.sleep(.5); evicted.clear(); outcomes = collections.Counter(); end = now() + 8
    while now() < end:
        try: held.append(w.claim(64, evict=evict)); outcomes["granted"] += 1
        except tenure.Error as e: outcomes[str(e)] += 1
        time.sleep(.2)
    check(set(outcomes) == {"granted"}, f"{dict(outcomes)}; evicted {len(evicted)}; left on device 0: {sum(x.blocks[0] < 1024 for x in held)} claims")
    held.clear()
finish()
