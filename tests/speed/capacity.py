"""The highest rate that devices on a few cores hold with a p99 under 1 ms, from uneven hosts of 8 workers.

    capacity.py take/1 take:encrypt/4 plain:valkey/1@40-160x1.2

Each argument is WAY[:OPTION...]/CORES[@FIRST[-LAST[xFACTOR]]], with rates in thousands a second. It is one
run of the tenure-bench in TENURE_BUILD, which climbs through those rates with one device for each of CORES.
The other cores run the hosts.

    plain  claims and releases of one block, 85% full. An operation is either
    evict  claim(evict=) of 1 to 8 blocks in a full pool
    take   a take of the same, and its two stamps. The p99 is until those are written

An option is echo, noop, valkey, shm or encrypt; dN for N devices; or tN for N claims threads on each.
A step shows its rate and its p99 in µs. The rest of the line is of the first step: the median, the CPU for an
operation in devices, workers and daemons, polling included, and its packets; and for takes their own p99.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

BENCH = Path(os.environ.get("TENURE_BUILD", "build")) / "bin" / "tenure-bench"
FULL = 'blocks = [1, 8]\nrelease = "oldest"\nwhen_refused = "replace"\nanswers_requests = true\n'
CLAIMS = {"plain": "blocks = [1, 1]\n", "evict": FULL, "take": FULL + "touch_share = 1\n"}
FLAGS = {"shm": ["--transport", "shm"], "encrypt": ["--encrypt"]}
LIMIT_US = 1000


@dataclass
class Climb:
    name: str
    way: str
    devices: int
    rates: list[int]
    flags: list[str]


def parse(text: str) -> Climb:
    found = re.fullmatch(r"((plain|evict|take)((?::\w+)*)/(\d+))(?:@(\d+)(?:-(\d+)(?:x([\d.]+))?)?)?", text)
    if found is None:
        raise ValueError(text)
    name, way, options, cores, first, last, factor = found.groups()
    climb = Climb(name, way, int(cores), [int(first or 20 * int(cores))], ["--server-cores", cores])
    top = 1.02 * int(last or first or 150 * int(cores))
    while (rate := max(round(climb.rates[-1] * float(factor or 1.25)), climb.rates[-1] + 1)) <= top:
        climb.rates.append(rate)
    for option in options.split(":")[1:]:
        if re.fullmatch(r"d\d+", option):
            climb.devices = int(option[1:])
        elif re.fullmatch(r"t\d+", option):
            climb.flags += ["--threads", option[1:]]
        else:
            climb.flags += FLAGS.get(option, ["--target", option])
    if "valkey" in climb.flags and "--threads" not in climb.flags:
        climb.flags += ["--threads", cores]
    if way == "take":
        climb.flags += ["--reserve", "auto"]
    return climb


def workload(climb: Climb, args: argparse.Namespace) -> str:
    text = f'seed = {args.seed}\n[pool]\nsize = "{args.hosts * 128}GiB"\ndevices = {climb.devices}\n'
    text += f"[hosts]\ncount = {args.hosts}\nworkers = 8\nskew = 0.9\n"
    text += f'[[claim]]\nname = "kv"\n{CLAIMS[climb.way]}'
    fill = 0.85 if climb.way == "plain" else 9
    phases = [("roomy", 0.5, climb.rates[0], min(fill, 0.96))]
    if ageing := args.age + (0 if climb.way == "plain" else 2.5):
        phases.append(("ageing", ageing, climb.rates[0], fill))
    for rate in climb.rates:
        phases += [(f"to-{rate}", 0.5, rate, fill), (str(rate), args.seconds, rate, fill)]
    for name, seconds, rate, share in phases:
        text += f'[[phase]]\nname = "{name}"\nseconds = {seconds}\nrate = {rate * 1000}\nfill = {share}\n'
    return text


def describe(climb: Climb, phases: dict[str, dict]) -> str:
    def latency(phase: dict, quantile: str) -> float:
        return max(phase["claim_us"][quantile], (phase.get("written_us") or {quantile: 0})[quantile])

    best, steps = 0, []
    for rate in climb.rates:
        phase = phases[str(rate)]
        p99 = latency(phase, "p99")
        if p99 < LIMIT_US and phase["ops_per_s"] > 900 * rate:
            best = rate
        steps.append(f"{rate}:{p99:.0f}" if p99 < 1e4 else f"{rate}:{p99 / 1000:.0f}ms")
    first = phases[str(climb.rates[0])]
    operations = first["seconds"] * first["ops_per_s"]
    cpu = {who: 1e6 * used / operations for who, used in first["cpu_seconds_of"].items()}
    line = f"{climb.name} HOLDS {best} | {' '.join(steps)} | p50 {latency(first, 'p50'):.0f}"
    line += f" dev {cpu['devices']:.1f} wrk {cpu['workers']:.1f} dmn {cpu['agents'] + cpu['managers']:.1f}"
    line += f" pkt {first['packets_per_op']:.2f}"
    if climb.way == "take":
        line += f" take {first['claim_us']['p99']:.0f}"
        line += f" held {first['held_share_at_end']:.1%} wait {1 - first['at_once_share']:.1%}"
    return line


def run(climb: Climb, args: argparse.Namespace) -> str:
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "steps.toml"), Path(folder, "report.json")
        file.write_text(workload(climb, args))
        command = [str(BENCH), str(file), "--json", str(report), *climb.flags]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report.exists():
            return f"{climb.name} failed: {done.stderr[-200:]}"
        line = describe(climb, json.loads(report.read_text())["phases"])
        return line + (" PROMISE BROKEN" if done.returncode else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("climbs", nargs="+", type=parse)
    parser.add_argument("--hosts", type=int, default=64, help="each brings 128 GiB")
    parser.add_argument("--seconds", type=float, default=1.5, help="of each step")
    parser.add_argument("--age", type=float, default=0, help="seconds at the first rate, before the climb")
    parser.add_argument("--seed", type=int, default=145)
    args = parser.parse_args()
    for climb in args.climbs:
        print(run(climb, args), flush=True)


if __name__ == "__main__":
    main()
