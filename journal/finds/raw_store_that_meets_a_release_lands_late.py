"""A raw store to a sibling's block times out on a slow link. It must not land in the block's next claim.
CONTROL=1: the sibling releases only after the store has timed out."""
from proxy import *
import threading
CONTROL = os.environ.get("CONTROL")
with Proxied(hosts=1, size="4MiB") as c, tenure.connect(c.far, 0) as a, tenure.connect(c.far, 0) as b:
    own, first = a.claim(1), b.claim(1)
    own.write(0, b"warm"); first.write(0, b"warm"); c.rate = 2 * MiB; outcome = []
    ahead = threading.Thread(target=own.write, args=(0, bytes(MiB // 2))); ahead.start(); time.sleep(.05)  # a's link is busy for 0.25 s
    def store():
        try: a.store(first.blocks[0] * BLOCK, b"A" * BLOCK, timeout=.6); outcome.append("ok")
        except tenure.Error as e: outcome.append(type(e).__name__)
    storing = threading.Thread(target=store); storing.start(); time.sleep(.05)  # it begins while the block is held
    if CONTROL: storing.join()
    assert first.release(); storing.join(); ahead.join()
    second = b.claim(1, wait=True); second.write(0, b"confirmed")
    before = second.read(0, 12); time.sleep(2.5); after = second.read(0, 12)
    check(second.blocks == first.blocks and before == after == b"confirmed\0\0\0", f"the store was {outcome[0]}; the next claim reads {before}, and later {after}")
finish()
