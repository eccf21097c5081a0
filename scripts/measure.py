"""Runs tenure-bench for the figures of docs/performance.md, and prints a line for each phase.

    for round in 1 2 3; do python3 scripts/measure.py full-4:take,noop rack; done | tee runs.txt
    python3 scripts/measure.py --medians <runs.txt

Latencies are in microseconds, and a name that ends in _pct is a percentage.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Table = dict[str, Any]

ROOT = Path(__file__).parents[1]

# How workers get blocks, as a target and its options. Earlier releases have no --replace.
WAYS = {
    "tenure": ["tenure"],
    "evict": ["tenure"],
    "claim": ["tenure", "--replace"],
    "take": ["tenure", "--replace", "--reserve", "auto"],
    "noop": ["noop", "--replace"],
    "echo": ["echo"],
    "echo-take": ["echo", "--replace", "--reserve", "auto"],
    "valkey": ["valkey"],
    "rings": ["tenure", "--replace", "--reserve", "auto", "--transport", "shm"],
    "encrypted": ["tenure", "--replace", "--reserve", "auto", "--encrypt"],
    "copy": ["copy", "--server-cores", "0"],
    "sockets": ["sockets"],
    "sockets-encrypted": ["sockets", "--encrypt"],
}
SHARES = {
    "cas_failed": "cas_failed_share",
    "held": "held_share_at_end",
    "at_once": "at_once_share",
    "stock": "stock_share",
    "lost": "lost_share",
}
MISSES = ["busy", "failed_accesses", "skipped_accesses", "refused_at_share"]


def load(name: str) -> Table:
    """The workload of that name in workloads/, or else in just one of its folders."""
    paths = list(ROOT.glob(f"workloads/{name}.toml")) or sorted(ROOT.glob(f"workloads/**/{name}.toml"))
    if not paths:
        sys.exit(f"there is no {name}.toml under workloads/")
    if len(paths) > 1:
        names = (str(path.relative_to(ROOT / "workloads").with_suffix("")) for path in paths)
        sys.exit(f"several workloads are called {name}; say {' or '.join(names)}")
    workload = tomllib.loads(paths[0].read_text())
    if "trace" in workload:
        workload["trace"]["file"] = str(paths[0].parent / workload["trace"]["file"])
    return workload


def retime(workload: Table, lengths: list[float]) -> None:
    """Gives the first phases these lengths, and drops the rest. Faults keep their places in the phases."""
    spans = [(phase["seconds"], length) for phase, length in zip(workload["phase"], lengths, strict=False)]

    def moved(moment: float) -> float:
        result = 0.0
        for old, new in spans:
            result += new * min(max(moment / old, 0), 1)
            moment -= old
        return result

    end = sum(old for old, _ in spans)
    workload["phase"] = [workload["phase"][i] | {"seconds": new} for i, (_, new) in enumerate(spans)]
    workload["fault"] = [
        fault | {"at": moved(at), "seconds": moved(at + fault["seconds"]) - moved(at)}
        for fault in workload.get("fault", [])
        if (at := fault["at"]) < end
    ]


def shaped(name: str, args: argparse.Namespace) -> Table:
    workload = load(name)
    workload["pool"] |= {key: value for key in ["devices", "size"] if (value := getattr(args, key))}
    if args.rates:
        workload["phase"] = [workload["phase"][0] | {"name": f"{k:g}k", "rate": k * 1000} for k in args.rates]
    if args.seconds:
        retime(workload, args.seconds)
    if args.longest:
        retime(workload, [min(phase["seconds"], args.longest) for phase in workload["phase"]])
    for table in workload.get("claim", []) + workload.get("phase", []):
        for key in args.without:
            table.pop(key, None)
    return workload


def as_toml(table: Table) -> str:
    keys, sections = "", ""
    for key, value in table.items():
        if isinstance(value, dict):
            sections += f"[{key}]\n{as_toml(value)}"
        elif isinstance(value, list) and all(isinstance(item, dict) for item in value):
            sections += "".join(f"[[{key}]]\n{as_toml(item)}" for item in value)
        else:
            keys += f"{key} = {json.dumps(value)}\n"
    return keys + sections


def run(workload: Table, way: str, args: argparse.Namespace) -> Table:
    target, *options = WAYS[way]
    if target != "tenure":
        workload = workload | {"fault": []}
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "workload.toml"), Path(folder, "report.json")
        file.write_text(as_toml(workload))
        command = [str(args.build / "bin" / "tenure-bench"), str(file), "--json", str(out)]
        command += ["--target", target, *options, *args.options.split()]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        if done.returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{done.stdout}")
        report: Table = json.loads(out.read_text())
        return report


def figures(phase: Table) -> dict[str, float]:
    kinds = phase["kinds"]
    line = {
        "p50": phase["claim_us"]["p50"],
        "p99": phase["claim_us"]["p99"],
        "worst_second": phase["worst_second_claim_p99_us"],
        "release_p99": phase["release_us"]["p99"],
        "refusal_p99": phase["refusal_us"]["p99"],
        "kops": phase["ops_per_s"] / 1e3,
        "cores": phase["cpu_seconds"] / phase["seconds"],
        "device_cores": phase["cpu_seconds_of"].get("devices", 0) / phase["seconds"],
        "unanswered": phase["unanswered"],
        "refused_with_room": sum(kind["refused_with_room"] for kind in kinds.values()),
    }
    line |= {
        f"{name}_refused_pct": 100 * kind["refused"] / (kind["asked"] or 1) for name, kind in kinds.items()
    }
    line |= {f"{key}_pct": 100 * phase[field] for key, field in SHARES.items() if field in phase}
    if "written_us" in phase:  # earlier releases lack these
        line |= {"written_p99": phase["written_us"]["p99"], "packets": phase["packets_per_op"]}
    if phase["streamed_bytes_per_s"]:
        line["gb_per_s"] = phase["streamed_bytes_per_s"] / 1e9
    if any(phase.get(field) for field in ["good_bytes_per_s", *MISSES]):
        line |= {field: phase[field] for field in MISSES} | {
            "good_gb_per_s": phase["good_bytes_per_s"] / 1e9,
            "cpu_s_per_gb": phase["cpu_seconds_per_gb"],
            "read_p99": phase["read_us"]["p99"],
            "busy_p99": phase["busy_us"]["p99"],
            "worst_host_missed_pct": 100 * phase["worst_host_missed_share"],
        }
    if len(kinds) > 1:
        line |= {f"{name}_p99": kind["claim_us"]["p99"] for name, kind in kinds.items()}
        line |= {f"{name}_written_p99": us["p99"] for name, us in phase.get("written_us_by_kind", {}).items()}
    return line


def show(name: str, line: dict[str, float]) -> None:
    print(
        name,
        *(f"{key}={round(value, 2 if value < 100 else None)}" for key, value in line.items()),
        flush=True,
    )


def fit(workload: Table, way: str, args: argparse.Namespace) -> float:
    """Runs the first phase alone, and scales the others' rates so that the second's is what that reached."""
    first, *others = workload["phase"]
    if first["rate"] != "max" or not others or others[0]["rate"] in ("max", 0):
        sys.exit('--fit needs a first phase with rate = "max", and a second with a rate above 0')
    total = run(workload | {"phase": [first], "fault": []}, way, args)["total"]
    heavy = [kind["name"] for kind in workload["claim"] if not kind.get("light")]
    reached: float = sum(total["kinds"][name]["granted"] for name in heavy) / total["seconds"]
    scale = reached / others[0]["rate"]
    for phase in others:
        if phase["rate"] != "max":
            phase["rate"] *= scale
    return reached


def measure(name: str, way: str, args: argparse.Namespace) -> None:
    workload = shaped(name, args)
    if args.fit:
        show(f"{name}-fit/{way}", {"inserts_per_s": fit(workload, way, args)})
    report = run(workload, way, args)
    for phase_name, phase in report["phases"].items():
        show(f"{name}-{phase_name}/{way}", figures(phase))
    if fences := report["fences"]:
        slowest = {
            key: max(fence[key] or 0 for fence in fences) for key in ["fault_to_fence_ms", "fence_to_free_ms"]
        }
        show(f"{name}-fences/{way}", slowest | {"blocks": sum(fence["blocks"] for fence in fences)})


def print_medians(lines: Iterable[str]) -> None:
    """Name, figure, median, least, most, runs."""
    runs: dict[tuple[str, str], list[float]] = defaultdict(list)
    for name, *figures in (line.split() for line in lines if line.strip() and line[0] != "#"):
        for key, value in (figure.split("=") for figure in figures):
            runs[name, key].append(float(value))
    for (name, key), values in runs.items():
        print(name, key, statistics.median(values), min(values), max(values), len(values))


def numbers(text: str) -> list[float]:
    return [float(word) for word in text.split(",")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("jobs", nargs="*", metavar="WORKLOAD[:WAY,...]", help="ways: " + ", ".join(WAYS))
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="whose programs to run")
    parser.add_argument("--options", default="", help="more for tenure-bench: --options=--encrypt")
    parser.add_argument("--devices", type=int, help="in place of the workload's")
    parser.add_argument("--size", help="of the pool, in place of the workload's")
    parser.add_argument("--rates", type=numbers, help="run the first phase at each, in thousands: 20,200")
    parser.add_argument("--seconds", type=numbers, help="run only the first phases, for so long: 1,2,2.5")
    parser.add_argument("--longest", type=float, help="cut each phase to so many seconds")
    parser.add_argument("--fit", action="store_true", help="scale the rates to what the first phase reaches")
    parser.add_argument("--without", action="append", default=[], metavar="KEY", help="for an earlier build")
    parser.add_argument("--medians", action="store_true", help="sum up the lines on standard input")
    args = parser.parse_args()
    if args.medians:
        print_medians(sys.stdin)
    elif not args.jobs:
        parser.error("name a workload")
    for name, _, chosen in (job.partition(":") for job in args.jobs):
        ways = (chosen or "tenure").split(",")
        if not WAYS.keys() >= set(ways):
            parser.error(f"choose ways from {', '.join(WAYS)}")
        for way in ways:
            measure(name, way, args)


if __name__ == "__main__":
    main()
