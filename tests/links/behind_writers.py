"""Prints how soon dead hosts' blocks are free while the other hosts fill the device's link. See rig.py.

64 hosts of 8 workers hold 90% of 8 TiB. 44 of them stream writes over 1 Gbit/s, and the other 20 lose power.
"""

import time

from rig import Rig, events, isolate, limit, power_off, sleep_until, slowest_reclaim

isolate()
with Rig(64, 1, 8, {"well": range(20, 64), "hit": range(20)}, gib_a_worker=16, log="1GiB") as rig:
    rig.fill([("writing", 60, 1, 0.9, "streaming_hosts = 44\n")], lead=12, reserve=False)
    limit(rig.devices[0], 1000, queue_ms=20)
    sleep_until(rig.zero + 2)
    blocks = sum(host["blocks"] for host in rig.status()["hosts"][:20])
    began = time.time()
    power_off(rig, "hit")
    while time.time() < began + 55:
        hosts = rig.status().get("hosts", [])[:20]
        if hosts and all(host["state"] == "fenced" and host["awaiting_sweep"] == 0 for host in hosts):
            break
        time.sleep(1)
    rig.kill_load("well")
    fences = {each["head"]: each["at"] - began for each in events(rig) if each["op"] == "fence"}
    slowest, code = slowest_reclaim(rig)
assert sorted(fences) == list(range(20)), "just the dead hosts should have been fenced"
print(f"{blocks} blocks: slowest fence to free {slowest:.3f} s; the audit exits with {code}")
