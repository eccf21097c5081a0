"""Causes one fault in a full pool, and prints what it cost, second by second. It needs nftables; see rig.py.

link_faults.py power:0.2 --shape 256x4x2 --mbit 100
"""

import argparse
import collections
import contextlib
import datetime
import fcntl
import os
import re
import select
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from rig import (
    BIN,
    SLOW,
    Rig,
    events,
    isolate,
    limit,
    power_off,
    power_on,
    quantile_ms,
    sh,
    sleep_until,
    slowest_reclaim,
)
from upkeep_costs import causes

FAULTS = """none | power:SHARE (lose power, and boot after --length) |
flap:SHARE (cut for 2 s in every 2.5, then die) | lag:SHARE:MS | loss:SHARE:PERCENT | deaf:SHARE |
mute:SHARE | one-device:SHARE (those hosts cannot reach device 0) | workers-cut:SHARE (their agents beat on) |
device-cut | device-lag:MS | device-loss:PERCENT | device-mbit:MBIT | manager-cut:COUNT (from device 0) |
device-stutter:MS (stopped for so long in every twice that)"""


def lag(machines, seconds, until):
    """Holds up every packet to those machines, by routing it through this thread. So it needs no netem."""
    tun, held = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), collections.deque()
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"lag", 0x1001))  # TUNSETIFF, with IFF_TUN | IFF_NO_PI
    sh("sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lag.rp_filter=0")
    for command in (
        "link set lag up txqueuelen 10000",
        "rule add pref 1 iif lag lookup main",
        "rule add pref 2 lookup 5",
    ):
        sh(f"ip {command}")
    for machine in machines:
        sh(f"ip route add {machine.address} dev lag table 5")
    while time.time() < until + seconds + 0.2:
        if machines and time.time() > until:
            machines = sh("ip rule del pref 2") + sh("ip rule del pref 1")
        select.select([tun], [], [], max(0, held[0][0] - time.time()) * SLOW if held else 0.05)
        with contextlib.suppress(BlockingIOError):
            while True:
                held.append((time.time() + seconds, os.read(tun, 65536)))
        while held and held[0][0] <= time.time():
            os.write(tun, held.popleft()[1])
    os.close(tun)


def drop(*rules):
    text = "".join(f"{rule} drop\n" for rule in rules)
    chain = f"chain c {{\ntype filter hook forward priority 0\n{text}}}"
    text = f"table ip cuts\ndelete table ip cuts\ntable ip cuts {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def both_ways(one, other="10.0.0.0/8", more=""):
    return f"ip saddr {one} ip daddr {other} {more}", f"ip saddr {other} ip daddr {one} {more}"


def beat_gaps(rig, heads, began, seconds):
    """The times between each of those hosts' beats at device 0."""
    command = (
        f"{BIN}/tenure log --dir {rig.dir} --device 0 --since @{began} | grep 'agent  *store  *ok  *heads'"
    )
    last, gaps = {}, []
    for words in map(
        str.split, subprocess.run(command, shell=True, capture_output=True, text=True).stdout.splitlines()
    ):
        at, head = datetime.datetime.fromisoformat(words[0]).timestamp(), int(words[4])
        if head in heads and at < began + seconds:
            gaps.append(at - last.get(head, at))
            last[head] = at
    return gaps


def cause(rig, name, numbers, ends, reserve):
    hit, device = "{10.7.1.2, 10.6.1.2}", rig.devices[0]
    slowed = {"lag": [rig.agents_at.get("hit"), rig.workers_at.get("hit")], "device-lag": [device]}.get(
        name, []
    )
    lossy = f"numgen random mod 1000 < {int(numbers[-1] * 10)}" if numbers else ""
    if slowed:
        threading.Thread(target=lag, args=(slowed, numbers[-1] / 1000, ends), daemon=True).start()
    drop(
        *{
            "deaf": both_ways(hit)[1:],
            "mute": both_ways(hit)[:1],
            "one-device": both_ways(hit, device.address),
            "workers-cut": both_ways("10.6.1.2"),
            "loss": both_ways(hit, more=lossy),
            "device-loss": both_ways(device.address, more=lossy),
            "device-cut": both_ways(device.address),
            "manager-cut": both_ways("10.8.0.2" if numbers == [1] else "10.8.0.0/16", device.address),
        }.get(name, ())
    )
    if name == "power":
        power_off(rig, "hit")
    if name == "device-mbit":
        limit(device, numbers[0])
    while name == "device-stutter" and time.time() < ends:
        for number in signal.SIGSTOP, signal.SIGCONT:
            rig.procs["pool", 0].send_signal(number)
            time.sleep(numbers[0] / 1000)
    while name == "flap" and time.time() < ends:
        for rules, seconds in (both_ways(hit), 2), ((), 0.5):
            drop(*rules)
            time.sleep(seconds)
    sleep_until(ends)
    if name == "flap":
        print(f"They die at {time.time() - rig.zero:.1f} s")
        power_off(rig, "hit")
    drop()
    if name == "device-mbit":
        limit(device, 10000)
    if name == "power":
        power_on(rig, "hit", reserve)


def watch(rig, seconds, rows):
    def sample():
        line = Path(f"/proc/{rig.devices[0].holder.pid}/net/dev").read_text().split("eth0:")[1].split()
        idle = sum(
            int(x.split()[4])
            for x in Path("/proc/stat").read_text().splitlines()
            if x.split()[0] in {f"cpu{core}" for core in os.sched_getaffinity(0)}
        )
        return {
            **rig.devices[0].counters(),
            "in": int(line[0]) * 8e-6,
            "out": int(line[8]) * 8e-6,
            "idle": idle / 100 / SLOW,
        }

    sleep_until(rig.zero)
    before = sample()
    for second in range(seconds):
        sleep_until(rig.zero + second + 1)
        after = sample()
        rows.append({key: after[key] - before.get(key, 0) for key in after} | {"open": after["CurrEstab"]})
        before = after


def run(args, fault):
    hosts, devices, workers = map(int, args.shape.split("x"))
    name, *numbers = fault.split(":")
    numbers = [float(each) for each in numbers]
    well = hosts if name.startswith(("none", "device", "manager")) else hosts - round(hosts * numbers[0])
    groups = {"well": range(well)} | ({"hit": range(well, hosts)} if well < hosts else {})
    seconds, rows = args.at + args.length + args.after, []
    with Rig(hosts, devices, workers, groups, args.gib) as rig:
        sh("ip route replace blackhole 10.0.0.0/8")
        rig.fill(
            [("fill", 1, args.rate, 0.985), ("full", seconds - 1, args.rate, 3)],
            args.lead,
            args.refill,
            not args.claims,
        )
        watcher = threading.Thread(target=watch, args=(rig, seconds, rows), daemon=True)
        watcher.start()
        sleep_until(rig.zero + args.at - 3)
        for device in rig.devices if args.mbit else ():
            limit(device, args.mbit)
        sleep_until(rig.zero + args.at)
        cause(rig, name, numbers, rig.zero + args.at + args.length, not args.claims)
        watcher.join()
        for device in rig.devices if args.mbit else ():
            limit(device, 10000)
        results = {group: rig.results(group) for group in rig.loads}
        print(
            f"\n== {fault} from {args.at} s to {args.at + args.length} s; "
            f"{args.shape}, {args.rate} inserts/s a worker"
        )
        print(
            "       healthy hosts, ms | held/even share | "
            "device 0:   Mbit/s     packets out      connections | idle cores"
        )
        print(
            " s      p50      p99     |  healthy   hit  | "
            "         in    out     all  resent       new    open |"
        )
        for second, row in enumerate(rows):
            held = [
                each["held"][second + 1] / len(groups[g]) / (workers * args.gib * 512)
                for g, each in results.items()
            ] + [0]
            p50, p99 = (quantile_ms([results["well"]["seconds"][second]], share) for share in (0.5, 0.99))
            print(
                f"{second:2} {p50:8.2f} {p99:8.2f}     | {held[0]:7.3f} {held[1]:6.3f}  | "
                f"{row['in']:11.0f} {row['out']:6.0f} "
                f"{row['OutSegs']:7} {row['RetransSegs']:7} {row['PassiveOpens']:9} "
                f"{row['open']:7} | {row['idle']:4.1f}"
            )
        by_second, counts = results["well"]["seconds"], results["well"]["phases"][1]["tally"]["counts"]
        parts = (
            by_second[args.at - 2 : args.at],
            by_second[args.at : args.at + args.length],
            by_second[args.at + args.length :],
        )
        print(
            f"{fault}: healthy p99 (p99.9) before, during, after:",
            ", ".join(f"{quantile_ms(x):.2f} ({quantile_ms(x, 0.999):.1f})" for x in parts),
            f"ms; unanswered {counts[2]}, refused {results['well']['phases'][1]['kinds'][0]['counts'][2]},"
            f" CASes missed {counts[6] / max(counts[5], 1):.1%}, "
            f"at once {counts[10] / max(counts[9], 1):.2%}",
        )
        history = [each for each in events(rig) if rig.zero <= each["at"] <= rig.zero + seconds]
        for op in "fence", "attach", "open-slot":
            for group, heads in groups.items():
                if times := [
                    each["at"] - rig.zero for each in history if each["op"] == op and each["head"] in heads
                ]:
                    print(f"{fault}: {op}, {group}: {len(times)} from {min(times):.2f} to {max(times):.2f} s")
        gaps = beat_gaps(rig, groups["well"], rig.zero + args.at, seconds - args.at)
        print(
            f"{fault}: of {len(gaps)} healthy beats, "
            f"{sum(gap > 0.5 for gap in gaps)} came after over 0.5 s and "
            f"{sum(gap > 1 for gap in gaps)} after over 1 s; "
            f"the longest gap was {max(gaps, default=0):.2f} s"
        )
        if args.causes:
            boot = rig.zero + args.at + args.length
            windows = {
                "before": rig.zero + args.at - 2,
                "fences": rig.zero + args.at + 3,
                "boot": boot,
                "then": boot + 2,
                "end": rig.zero + seconds - 2,
            }
            tables = [causes(rig, began, began + 2) for began in windows.values()]
            print(f"{'req/s, Mbit/s in and out, in 2 s':32}" + "".join(f" |{title:>18}" for title in windows))
            for row in sorted({name for table in tables for name in table}):
                print(
                    f"{row:32}"
                    + "".join(
                        " |{:6.0f}{:6.1f}{:6.1f}".format(*table.get(row, (0, 0, 0))) for table in tables
                    )
                )
        reclaim = slowest_reclaim(rig)
        print(f"{fault}: slowest fence to free %.3f s; the audit exits with %d" % reclaim)
        print(
            f"{fault}:",
            dict(
                collections.Counter(
                    re.findall(r"suspecting \w+ ?\w*", (rig.dir / "manager-0.out").read_text())
                )
            ),
            flush=True,
        )


def options(words=None):
    parser = argparse.ArgumentParser(description=__doc__, epilog=FAULTS)
    parser.add_argument("faults", nargs="+")
    parser.add_argument("--shape", default="64x4x2")
    for option, default in {
        "rate": 50,
        "gib": 8,
        "mbit": 0,
        "at": 5,
        "length": 7,
        "after": 8,
        "lead": 0,
    }.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--claims", action="store_true", help="claim(evict=), with no reserve")
    parser.add_argument("--causes", action="store_true", help="also print device 0's requests by cause")
    parser.add_argument("--refill", action="store_true", help="a rebooted worker claims as fast as it can")
    return parser.parse_args(words)


if __name__ == "__main__":
    arguments = options()
    isolate()
    for each in arguments.faults:
        run(arguments, each)
