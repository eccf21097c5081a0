"""Prints a full pool's whole upkeep by role, then kills a fifth of the agents and checks the promises.

    many_devices.py 128x16x2 512x64x2       # HOSTS x DEVICES x WORKERS

Each worker makes one insert a second. See rig.py. 512 hosts on 64 devices need 32 quiet cores to start.
"""

import json
import sys
import time
from collections import Counter

from rig import Rig, events, isolate, sleep_until, slowest_reclaim
from upkeep_costs import causes, usage

SETTLE, SECONDS = 15, 30  # the second is the period of TCP's keepalives


def sample(rig):
    """By role: the time, packets, Mbit, CPU seconds, keepalives and connections."""
    roles = {
        "manager": rig.managers,
        "agent": rig.agents_at.values(),
        "worker": rig.workers_at.values(),
        "pool": rig.devices,
    }
    found = {}
    for role, machines in roles.items():
        pids = [process.pid for (kind, _), process in rig.procs.items() if kind == role]
        counts = [each.counters() for each in machines]
        found[role] = (
            time.time(),
            sum(each["InSegs"] + each["OutSegs"] for each in counts),
            sum(each["InOctets"] + each["OutOctets"] for each in counts) * 8e-6,
            usage(pids or rig.worker_pids("all"))[0],
            sum(each["TCPKeepAlive"] for each in counts),
            sum(each["CurrEstab"] for each in counts),
        )
    return found


def show_upkeep(rig):
    began = rig.zero + SETTLE
    sleep_until(began)
    before = sample(rig)
    sleep_until(began + SECONDS)
    for role, (now, *counts, links) in sample(rig).items():
        then, *earlier, _ = before[role]
        packets, mbit, cores, keepalives = (
            (b - a) / (now - then) for a, b in zip(earlier, counts, strict=True)
        )
        print(
            f"  {role:8}{packets:8.0f} packets/s{mbit:7.1f} Mbit/s{cores:6.2f} cores",
            f"{links:6} connections, which send {keepalives:.0f} keepalives/s",
        )
    status = rig.status()
    requests = {name: round(row[0]) for name, row in causes(rig, began, began + SECONDS).items()}
    print(
        f"  {status['owned'] / status['total']:.1%} owned. Requests a second at device 0:",
        json.dumps(requests),
    )


def show_fences(rig):
    seconds = Counter(round(each["at"] - rig.zero) for each in events(rig) if each.get("cause") == "silence")
    print("  Fences for silence, by the second from the load's start:", sorted(seconds.items()))


def survives_deaths(rig):
    def hosts():
        return {host["head"]: host for host in rig.status()["hosts"]}

    def is_gone(host):
        return host["state"] == "fenced" and not host["awaiting_sweep"]

    dead, began = range(0, rig.hosts, 5), time.time()
    for head in dead:
        rig.procs["agent", head].kill()
    sleep_until(began + 2.5)
    while not all(map(is_gone, map(hosts().get, dead))) and time.time() < began + 60:
        time.sleep(0.2)
    took = time.time() - began
    wronged = sum(set(host["incarnations"]) != {1} for head, host in hosts().items() if head not in dead)
    reclaim, audit = slowest_reclaim(rig)
    print(
        f"  Fenced everywhere and swept {took:.1f} s after their death, and {reclaim:.2f} s after a fence;",
        f"{wronged} healthy hosts fenced; the audit exits with {audit}",
        flush=True,
    )
    if wronged:
        show_fences(rig)
    return took < 60 and wronged == audit == 0


def run(shape):
    hosts, devices, workers = map(int, shape.split("x"))
    print(shape)
    with Rig(hosts, devices, workers, gib_a_worker=2, log="16MiB") as rig:
        rig.fill([("fill", 2, 60, 0.985), ("full", 90, 1, 1.02)], lead=4 + hosts * workers / 128)
        show_upkeep(rig)
        return survives_deaths(rig)


if __name__ == "__main__":
    isolate()
    sys.exit(0 if all(map(run, sys.argv[1:])) else 1)
