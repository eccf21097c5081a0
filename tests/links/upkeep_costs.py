"""Prints what a pool's upkeep costs one device, by cause, and what each daemon uses. See rig.py.

    upkeep_costs.py 64x1x2 64x16x8       # HOSTS x DEVICES x WORKERS
    SLOW=5 upkeep_costs.py 1024x16x2

The states are:

    idle    the pool is half full, reserves are open, and nobody calls
    light   the same, with 5 calls a second from each worker
    full    the pool is full, with 5 inserts a second from each worker, by take(evict=)

Causes come from device 0's access log, and count the bytes of requests and replies before they are packed.
The rows for the wire come from that device's TCP counters, and add 66 bytes for each packet.
"""

import argparse
import collections
import contextlib
import json
import re
import subprocess
import time
from pathlib import Path

from rig import BIN, Rig, isolate, sleep_until


def usage(pids):
    """Their CPU seconds, threads and private MiB."""
    cpu = threads = memory = 0
    for pid in pids:
        with contextlib.suppress(OSError, TypeError):
            text = Path(f"/proc/{pid}/status").read_text()
            cpu += time.clock_gettime((~pid << 3) | 2)
            threads += int(re.search(r"Threads:\s+(\d+)", text)[1])
            memory += int(re.search(r"RssAnon:\s+(\d+)", text)[1]) / 1024
    return cpu, threads, memory


def wire(device):
    """The counters of each connection to that device, by its role and its address."""
    with device.inside():
        began = time.time()
        text = subprocess.run(
            ["ss", "-tinHO", "state", "established", "sport", "=", ":7400"],
            capture_output=True,
            text=True,
            start_new_session=True,
        ).stdout
    found, moment = {}, (began + time.time()) / 2
    for line in text.splitlines():
        peer = line.split()[3]
        role = {"10.8.": "managers", "10.7.": "agents", "10.6.": "workers"}.get(peer[:5], "commands")
        found[role, peer] = {
            k: int(v) for k, v in re.findall(r" (bytes_sent|bytes_received|segs_out|segs_in):(\d+)", line)
        }
    return moment, found


def cause_of(role, op, areas, size):
    """Names a request by who made it, and by the areas of its ranges."""
    first = areas[0].removeprefix("wide-")
    if role in ("manager", "agent") and any(area == "table" or area.startswith("stale") for area in areas):
        return f"{role}: sweeps"
    if role == "manager":
        if areas == ["header", "heads"]:
            return "manager: head records"
        if "policy" in areas:
            return "manager: policy records"
        if "offers" in areas or areas == ["heads"]:
            return "manager: looks for old offers"
        if {"records", "slots"} & set(areas):
            return "manager: reads share records"
        return "manager: stores shares" if first == "figures" else "manager: other"
    if role == "agent":
        if "offers" in areas or first == "heads":
            return "agent: beats" if op == "store" else "agent: looks for old offers"
        if "policy" in areas or op in ("attach", "open-slot") or first == "labels":
            return "agent: joining"
        if first == "header":
            return (
                "agent: looks for removals"
                if areas == ["header"] and size > 500
                else "agent: looks for sweeps"
            )
        return "agent: slots" if first == "slots" else "agent: other"
    if role == "operator":
        return "commands"
    names = {
        "backing": "leases",
        "requests": "looks for requests",
        "offers": "looks for requests",
        "records": "share records",
        "figures": "share records",
        "marks": "marks",
        "table": "table CASes (work)",
        "data": "data (work)",
    }
    return "worker: " + names.get(first, "searches" if first == "room" or "-" in first else "other")


LINE = re.compile(
    r"\S+T(\d+):(\d+):([\d.]+)Z device \d+ +"
    r"(operator|manager \d+|head \d+ inc \d+ (?:agent|slot \d+)) +(\S+) +\S+ +"
    r"(?:(?:block \d+ )?([a-z-]+)\+\d+(?:, (\d+) bytes)?|blocks? (\d+)(?:-(\d+))?)?"
)


def begins(who, area, size):
    """Whether that range is the first of a request, for those that came in one packet."""
    if "slot" in who:
        return area in ("backing", "room", "requests", "figures", "data")
    return area in ("header", "slots") if "agent" in who else area == "header"


def requests(rig, began, ended, *filters):
    """Yields (who, op, areas, bytes in, bytes out). A request's records have stamps that adjoin."""
    log = subprocess.Popen(
        [BIN / "tenure", "log", "--dir", rig.dir, "--device", "0", "--since", f"@{int(began)}", *filters],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    latest = {}
    for match in filter(None, map(LINE.match, log.stdout)):
        hours, minutes, seconds, who, op, area, size, first, last = match.groups()
        at = (int(hours) * 3600 + int(minutes) * 60 + float(seconds) - began % 86400 + 60) % 86400 - 60
        if at >= ended - began:
            break
        if at < 0:
            continue
        request = latest.get((who, op))
        if not request or at - request[5] > 2e-7 or op == "store" or begins(who, area, size):
            if request:
                yield request[:5]
            request = latest[who, op] = [who, op, [], 8, 16, at]
        request[2].append(area or ("table" if first else op))
        request[3] += 24 * (int(last) - int(first) + 1 if last else 1) + (
            int(size or 0) if op == "store" else 0
        )
        request[4] += int(size or 0) if op == "load" else 0
        request[5] = at
    log.kill()
    log.wait()
    yield from (request[:5] for request in latest.values())


def causes(rig, began, ended):
    table = collections.defaultdict(lambda: [0, 0, 0])
    for who, op, areas, to, back in requests(rig, began, ended):
        role = "worker" if "slot" in who else "agent" if "agent" in who else who.split()[0]
        row = table[cause_of(role, op, areas, back)]
        for column, amount in enumerate((1, to * 8e-6, back * 8e-6)):
            row[column] += amount / (ended - began)
    return dict(sorted(table.items()))


def measure(rig, began, seconds):
    kinds = {
        kind: [p.pid for (k, _), p in rig.procs.items() if k == kind] for kind in ("pool", "manager", "agent")
    }
    sleep_until(began - 0.5)
    kinds["worker"] = [pid for group in rig.loads for pid in rig.worker_pids(group)]
    samples = []
    for moment in began, began + seconds:
        sleep_until(moment)
        samples.append(
            (*wire(rig.devices[0]), {kind: (time.time(), *usage(pids)) for kind, pids in kinds.items()})
        )
    (t0, before, used0), (t1, after, used1) = samples
    links = collections.defaultdict(lambda: [0, 0, 0, 0])
    for (role, peer), counts in after.items():
        gain = collections.Counter(
            {k: (v - before.get((role, peer), {}).get(k, 0)) / (t1 - t0) for k, v in counts.items()}
        )
        row = (
            1,
            gain["segs_in"] + gain["segs_out"],
            (gain["bytes_received"] + 66 * gain["segs_in"]) * 8e-6,
            (gain["bytes_sent"] + 66 * gain["segs_out"]) * 8e-6,
        )
        for name in role, "total":
            links[name] = [a + b for a, b in zip(links[name], row, strict=False)]
    daemons = {
        kind: [
            len(pids),
            (used1[kind][1] - used0[kind][1]) / (used1[kind][0] - used0[kind][0]) / len(pids),
            used1[kind][2] / len(pids),
            used1[kind][3] / len(pids),
        ]
        for kind, pids in kinds.items()
        if pids
    }
    return {
        "window": (began, began + seconds),
        "wire": dict(sorted(links.items(), key=lambda x: (x[0] == "total", x[0]))),
        "daemons": daemons,
    }


def survey(hosts, devices, workers, states, seconds, rate):
    found, settle = {}, 3
    with Rig(hosts, devices, workers) as rig:
        for run in [("idle", 0, 0.5), ("light", rate, 0.5)], [("full", rate, 1.02)]:
            if not (run := [state for state in run if state[0] in states]):
                continue
            # A full pool begins with even holdings, so that it is steady at once.
            first = [(f"fill{i}", 1, 60, 0.985) for i in range(2)] if run[0][0] == "full" else []
            rig.fill(first + [(name, settle + seconds + 1, calls, fill) for name, calls, fill in run])
            for index, (name, *_) in enumerate(run):
                found[name] = measure(
                    rig, rig.zero + len(first) + index * (settle + seconds + 1) + settle, seconds
                )
                found[name]["owned"] = rig.status()["owned"] / (rig.size * 512)
            rig.kill_load("all")
            for name, *_ in run:
                found[name]["causes"] = causes(rig, *found[name]["window"])
        fences = rig.cli("events").stdout.count("cause: silence")
    return found, fences


def show(shape, found):
    def table(title, part, heads, formats):
        print(f"\n{title:32}" + "".join(" |" + "".join(f"{head:>9}" for head in heads) for _ in found))
        names = dict.fromkeys(name for state in found.values() for name in state[part])
        for name in sorted(names) if part == "causes" else names:
            rows = [state[part].get(name, [0] * len(heads)) for state in found.values()]
            print(
                f"{name:32}"
                + "".join(
                    " |" + "".join(f"{x:9.{n}f}" for x, n in zip(row, formats, strict=False)) for row in rows
                )
            )

    print(
        "\n== {} hosts, {} devices, {} workers a host: ".format(*shape)
        + " | ".join(f"{name} ({x['owned']:.0%} owned)" for name, x in found.items())
    )
    table("Cause, at one device", "causes", ("req/s", "Mbit in", "Mbit out"), (0, 2, 2))
    table("Wire, at one device", "wire", ("conns", "pkts/s", "Mbit in", "Mbit out"), (0, 0, 1, 1))
    table("Each process", "daemons", ("count", "cores", "threads", "MiB"), (0, 4, 0, 1))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("shapes", nargs="*", default=["256x4x2"])
    parser.add_argument("--states", default="idle,light,full")
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--rate", type=int, default=5, help="calls a second from each worker")
    parser.add_argument("--json", type=Path, help="also append the figures to this file")
    args = parser.parse_args()
    isolate()
    for shape in (tuple(map(int, each.split("x"))) for each in args.shapes):
        found, fences = survey(*shape, args.states.split(","), args.seconds, args.rate)
        show(shape, found)
        print(
            f"Fences for silence: {fences}"
            + (", so the machine was too small for this shape" if fences else ""),
            flush=True,
        )
        if args.json:
            with args.json.open("a") as out:
                print(json.dumps({"shape": shape, **found}), file=out)
