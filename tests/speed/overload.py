"""What a full pool serves and keeps through a peak that its devices' cores cannot hold, and how it recovers.

    overload.py take/16x2 take/16x5 evict/4@30x5 take:faults/64@10x5

Each argument is WAY[:faults]/DEVICES[@RATE]xTIMES. RATE is in thousands a second. By default it is the best
that holds 1 ms, which a climb finds first. Each is one run of the tenure-bench in TENURE_BUILD: uneven
hosts fill the pool at half of RATE, ask for TIMES as much as RATE for a while, and go back to half.

    take    takes from a reserve, with evict=
    evict   claim(evict=)
    faults  at the peak a manager and a tenth of the hosts are killed, and a device is paused for a second

A line shows the inserts that were served within 100 ms, as a part of RATE; the least that the caches held,
and that any host did of an even share; and for how many seconds after the peak p99 was over 100 ms.
It exits with 1 unless those are at least 90%, 95% and 50%, and at most 1.
With faults, the killed hosts' blocks are excused.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

BENCH = Path(os.environ.get("TENURE_BUILD", "build")) / "bin" / "tenure-bench"
SIZES = {"small": "blocks = [1, 8]\n", "tail": "blocks = [1, 512]\nmedian_blocks = 10\np99_blocks = 110\n"}
CALM_SECONDS = 5  # before the peak, and after it
LATE_US = 100_000
CLIMB = [round(6000 * 1.33**step) for step in range(11)]


@dataclass
class Peak:
    name: str
    reserves: bool
    faults: bool
    devices: int
    rate: int
    times: int


def parse(text: str) -> Peak:
    found = re.fullmatch(r"(take|evict)(:faults)?/(\d+)(?:@(\d+))?x(\d+)", text)
    if found is None:
        raise ValueError(text)
    way, faults, devices, rate, times = found.groups()
    return Peak(text, way == "take", faults is not None, int(devices), 1000 * int(rate or 0), int(times))


def workload(peak: Peak, args: argparse.Namespace) -> str:
    text = f'seed = {args.seed}\n[pool]\nsize = "{args.hosts * 64}GiB"\ndevices = {peak.devices}\n'
    text += f"[hosts]\ncount = {args.hosts}\nworkers = 4\nskew = 0.6\n"
    text += f'[[claim]]\nname = "kv"\n{SIZES[args.sizes]}release = "oldest"\nwhen_refused = "replace"\n'
    text += f"answers_requests = true\ntouch_share = {args.written}\n"
    calm = peak.rate // 2 or CLIMB[2]
    phases = [("roomy", 1, calm, 0.98), ("filling", CALM_SECONDS - 3, calm, 9), ("full", 2, calm, 9)]
    if peak.rate:
        phases += [("peak", args.seconds, peak.rate * peak.times, 9), ("after", CALM_SECONDS, calm, 9)]
    else:
        phases += [(str(rate), 1, rate, 9) for rate in CLIMB]
    for name, seconds, rate, fill in phases:
        text += f'[[phase]]\nname = "{name}"\nseconds = {seconds}\nrate = {rate}\nfill = {fill}\n'
    faults = [("kill", "manager", 1), ("kill", "host", args.hosts // 10), ("pause", "device", 1)]
    for action, target, count in faults if peak.faults and peak.rate else []:
        text += f'[[fault]]\nat = {CALM_SECONDS + 0.5}\naction = "{action}"\ntarget = "{target}"\n'
        text += f"count = {count}\nseconds = 1\n"
    return text


def judge(peak: Peak, args: argparse.Namespace, report: dict) -> tuple[bool, str]:
    full, top = report["phases"]["full"], report["phases"]["peak"]
    held, p99s = report["held_share_by_second"][CALM_SECONDS:], report["claim_p99_us_by_second"]
    kept = min(held) / held[0]
    by_host = sorted(top["held_blocks_by_host"])
    least = by_host[args.hosts // 10 if peak.faults else 0] * len(by_host) / sum(by_host)
    after = p99s[CALM_SECONDS + args.seconds :]
    late = max((second + 1 for second, p99 in enumerate(after) if p99 > LATE_US), default=0)
    in_time = top.get("in_time_per_s", 0) / peak.rate  # earlier releases do not count it
    met = in_time >= 0.9 and kept >= (0.85 if peak.faults else 0.95) and least >= 0.5 and late <= 1
    line = f"in time {in_time:.0%} kept {kept:.1%} of {held[0]:.1%} least host {least:.0%} late {late} s"
    line += f" | served {top['ops_per_s'] / 1000:.0f}k p50 {top['claim_us']['p50'] / 1000:.1f} ms"
    line += f" | packets {full['packets_per_op']:.2f}, {top['packets_per_op']:.2f}"
    line += " | p99 ms " + " ".join(f"{p99 / 1000:.3g}" if p99 < 1e6 else f"{p99 / 1000:.0f}" for p99 in p99s)
    return met and report["promises_held"], line + ("" if report["promises_held"] else " PROMISE BROKEN")


def run(peak: Peak, args: argparse.Namespace) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "peak.toml"), Path(folder, "report.json")
        file.write_text(workload(peak, args))
        command = [str(BENCH), str(file), "--json", str(report), "--server-cores", str(args.cores)]
        command += ["--reserve", "auto"] if peak.reserves else []
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report.exists():
            sys.exit(f"{peak.name} failed: {done.stderr[-200:]}")
        found: dict = json.loads(report.read_text())
        return found


def best_rate(peak: Peak, args: argparse.Namespace) -> int:
    phases = run(peak, args)["phases"]
    steps = [(rate, phases[str(rate)]) for rate in CLIMB]
    holding = [
        rate for rate, step in steps if step["claim_us"]["p99"] < 1000 and step["ops_per_s"] > 0.9 * rate
    ]
    return max(holding, default=0) or sys.exit(f"{peak.name}: no rate holds 1 ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("peaks", nargs="+", type=parse)
    parser.add_argument("--cores", type=int, default=1, help="that all devices share")
    parser.add_argument("--hosts", type=int, default=64, help="each brings 64 GiB and 4 workers")
    parser.add_argument("--seconds", type=int, default=3, help="of the peak")
    parser.add_argument("--sizes", choices=SIZES, default="tail")
    parser.add_argument("--written", type=float, default=0.02, help="the part of inserts that are stamped")
    parser.add_argument("--seed", type=int, default=72)
    args = parser.parse_args()
    all_met = True
    best: dict[tuple[bool, int], int] = {}
    for peak in args.peaks:
        if not peak.rate:
            pool = (peak.reserves, peak.devices)
            peak.rate = best[pool] = best.get(pool) or best_rate(peak, args)
        met, line = judge(peak, args, run(peak, args))
        print("ok  " if met else "MISS", peak.name, f"of {peak.rate}:", line, flush=True)
        all_met &= met
    sys.exit(0 if all_met else 1)


if __name__ == "__main__":
    main()
