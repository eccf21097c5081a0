"""Runs tenure-bench for the figures of docs/performance.md, and prints a line for each run.

    for round in 1 2 3; do python3 scripts/measure.py single rack; done | tee runs.txt
    python3 scripts/measure.py --medians <runs.txt

Latencies are in microseconds, unless the name says otherwise.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

Table = dict[str, Any]

ROOT = Path(__file__).parents[1]
TARGETS = ["tenure", "echo", "valkey"]
SECONDS = 5  # of a steady phase
VALKEY_RATES = [25, 50, 100, 150, 200, 250, 300, 350]  # thousands a second
RATES = [50, 100, 200, 400, 800, 1600, 2400, 3200, 4800]


def load(name: str, *phases: Table) -> Table:
    """A workload; if phases are given, each is its first phase with those changes."""
    workload = tomllib.loads((ROOT / "workloads" / f"{name}.toml").read_text())
    if phases:
        workload["phase"] = [workload["phase"][0] | {"seconds": SECONDS} | changes for changes in phases]
    return workload


def as_toml(table: Table) -> str:
    keys, sections = "", ""
    for key, value in table.items():
        if isinstance(value, dict):
            sections += f"[{key}]\n{as_toml(value)}"
        elif isinstance(value, list) and isinstance(value[0], dict):
            sections += "".join(f"[[{key}]]\n{as_toml(item)}" for item in value)
        else:
            keys += f"{key} = {json.dumps(value)}\n"
    return keys + sections


def show(name: str, **figures: float) -> None:
    print(name, *(f"{key}={round(value, 1 if value < 100 else None)}" for key, value in figures.items()))


def claims(phase: Table) -> dict[str, float]:
    return {"p50": phase["claim_us"]["p50"], "p99": phase["claim_us"]["p99"]}


def placement(phase: Table) -> dict[str, float]:
    extents = phase["kinds"]["extent"]
    return {
        "gib_asked": extents["asked"],
        "gib_refused": extents["refused"],
        "cas_failed_ppm": phase["cas_failed_share"] * 1e6,
        "trips_per_1000": phase["round_trips_per_op"] * 1e3,
    }


class Bench:
    def __init__(self, build: Path, options: list[str], valkey_options: list[str]) -> None:
        self.command = [str(build / "bin" / "tenure-bench"), *options]
        self.valkey_options = valkey_options

    def run(self, workload: Table, target: str = "tenure", *options: str) -> Table:
        with tempfile.TemporaryDirectory() as folder:
            file, out = Path(folder, "workload.toml"), Path(folder, "report.json")
            file.write_text(as_toml(workload))
            command = [*self.command, str(file), "--json", str(out), "--target", target, *options]
            if target == "valkey":
                command += self.valkey_options
            done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
            if done.returncode != 0:
                sys.exit(f"{' '.join(command)} failed:\n{done.stdout}")
            report: Table = json.loads(out.read_text())
            return report


def single(bench: Bench, targets: list[str]) -> None:
    flat_out = {"name": "deep", "rate": "max", "depth": 64, "seconds": 2}
    workload = load("single", {"name": "half", "rate": 100_000, "seconds": 3}, {"name": "full"}, flat_out)
    for target in targets:
        half, full, deep = map(bench.run(workload, target)["phases"].get, ["half", "full", "deep"])
        show(
            f"single/{target}",
            **claims(full),
            half_p99=half["claim_us"]["p99"],
            deep_kops=deep["ops_per_s"] / 1e3,
        )


def rack_over(transport: str, bench: Bench, targets: list[str]) -> None:
    for target in targets:
        total = bench.run(load("rack", {}), target, "--transport", transport)["total"]
        figures = claims(total) | {"sent_p50": total["claim_from_send_us"]["p50"]}
        show(f"rack-{transport}/{target}", **figures, **(placement(total) if target == "tenure" else {}))


def storm(bench: Bench, targets: list[str]) -> None:
    for target in targets:
        report = bench.run(load("storm"), target)
        phases = report["phases"]
        show(
            f"storm/{target}",
            before=phases["before"]["claim_us"]["p99"],
            p99=phases["storm"]["claim_us"]["p99"],
            worst_second=max(phases[name]["worst_second_claim_p99_us"] for name in ["storm", "settled"]),
            **placement(report["total"]),
        )


def by_phase(workload: str, bench: Bench, targets: list[str]) -> None:
    for target in targets:
        for name, phase in bench.run(load(workload), target)["phases"].items():
            show(
                f"{workload}-{name}/{target}",
                **claims(phase),
                refusal_p99=phase["refusal_us"]["p99"],
                cas_failed_ppm=phase["cas_failed_share"] * 1e6,
                trips_per_1000=phase["round_trips_per_op"] * 1e3,
                held_per_1000=phase["held_share_at_end"] * 1e3,
            )


def stream(bench: Bench, targets: list[str]) -> None:
    workload = load("stream", {"seconds": 3}, {"name": "streaming", "streaming_hosts": 8})
    for target in targets:
        phases = bench.run(workload, target)["phases"]
        show(
            f"stream/{target}",
            without=phases["without"]["claim_us"]["p99"],
            streaming=phases["streaming"]["claim_us"]["p99"],
            gb_per_s=phases["streaming"]["streamed_bytes_per_s"] / 1e9,
        )


def reclaim(bench: Bench, targets: list[str]) -> None:
    singly = load("reclaim")
    together = singly | {"fault": [singly["fault"][0] | {"count": 20}]}
    for target in targets:
        for name, workload in [("one", singly), ("twenty", together)]:
            fences = bench.run(workload, target)["fences"]
            show(
                f"reclaim-{name}/{target}",
                blocks=statistics.mean(fence["blocks"] for fence in fences),
                to_fence_ms=max(fence["fault_to_fence_ms"] for fence in fences),
                to_free_ms=max(fence["fence_to_free_ms"] for fence in fences),
            )


def for_target(target: str, *phases: Table) -> Table:
    """single.toml, with a smaller pool for Valkey, which takes 20 s to fill and check the whole."""
    return load("single", *phases) | ({"pool": {"size": "1TiB"}} if target == "valkey" else {})


def search(bench: Bench, targets: list[str]) -> None:
    for target in targets:
        workload = for_target(target, {"rate": 100_000 if target == "valkey" else 1_600_000})
        report = bench.run(workload, target, "--search", "--trial-seconds", "1.5")
        show(f"search/{target}", kops=report["search"]["highest_rate"] / 1e3)


def curve(bench: Bench, targets: list[str]) -> None:
    for target in targets:
        rates = VALKEY_RATES if target == "valkey" else RATES
        workload = for_target(target, *({"name": str(k), "rate": k * 1000, "seconds": 1.5} for k in rates))
        phases = bench.run(workload, target)["phases"]
        show(f"curve/{target}", **{name: phase["claim_us"]["p99"] for name, phase in phases.items()})


def cost(bench: Bench, targets: list[str]) -> None:
    """The cores that rack.toml takes at several rates."""
    workload = load("rack", *({"name": f"{k}k", "rate": k * 1000, "seconds": 2} for k in [20, 200, 800]))
    for target in targets:
        for name, phase in bench.run(workload, target)["phases"].items():
            show(
                f"cost-{name}/{target}",
                **claims(phase),
                release_p99=phase["release_us"]["p99"],
                cores=phase["cpu_seconds"] / 2,
                device_millicores=phase["cpu_seconds_of"]["devices"] / 2 * 1e3,
            )


def refill(bench: Bench, targets: list[str]) -> None:
    """refill.toml, shortened, on one device and with few claims written: the p99 of each second."""
    workload = load("refill", {"seconds": 4}, {"name": "storm", "seconds": 6})
    workload["pool"]["devices"] = 1
    workload["claim"][0]["touch_share"] = 0.02
    workload["fault"][0] |= {"at": 4, "seconds": 3.5}
    for target in targets:
        seconds = bench.run(workload, target)["claim_p99_us_by_second"]
        show(f"refill/{target}", **{f"s{second}": p99 for second, p99 in enumerate(seconds)})


def large(bench: Bench, targets: list[str]) -> None:
    """One worker's claims, one at a time."""
    for target in targets:
        for blocks in [400, 11_280]:
            workload = load("single", {"rate": "max", "seconds": 1, "fill": 0.5})
            workload["hosts"]["count"] = 1
            workload["claim"][0]["blocks"] = [blocks, blocks]
            total = bench.run(workload, target)["total"]
            show(f"large-{blocks}/{target}", **claims(total), release_p50=total["release_us"]["p50"])


def untuned(bench: Bench, targets: list[str]) -> None:
    for target in targets:
        for name in ["wide", "hot", "full", "tide", "lumpy", "shelf"]:
            phases = bench.run(load(f"untuned/{name}"), target)["phases"]
            show(f"{name}/{target}", **claims(phases["open"]), kops=phases["closed"]["ops_per_s"] / 1e3)


def overview(names: list[str], bench: Bench, targets: list[str]) -> None:
    """The main figures of each phase, with no phase longer than 3 s."""
    for name in names:
        workload = load(name)
        for phase in workload["phase"]:
            phase["seconds"] = min(phase["seconds"], 3)
        for target in targets:
            for phase, figures in bench.run(workload, target)["phases"].items():
                show(
                    f"{workload['name']}-{phase}/{target}",
                    p99=figures["claim_us"]["p99"],
                    release_p99=figures["release_us"]["p99"],
                    refused_pct=100 * figures["refused_share"],
                    cores=figures["cpu_seconds"] / figures["seconds"],
                    kops=figures["ops_per_s"] / 1e3,
                )


def inserts(name: str, bench: Bench, ways: list[str]) -> None:
    for way in ways:
        for phase, figures in bench.run(load(name), *WAYS[way])["phases"].items():
            line = claims(figures) | {"worst_second": figures["worst_second_claim_p99_us"]}
            line |= {"kops": figures["ops_per_s"] / 1e3, "unanswered": figures["unanswered"]}
            line["device_millicores"] = figures["cpu_seconds_of"]["devices"] / figures["seconds"] * 1e3
            shares = {
                "refused": "refused_share",
                "cas_failed": "cas_failed_share",
                "held": "held_share_at_end",
            }
            if "written_us" in figures:  # earlier releases lack these
                shares |= {"at_once": "at_once_share", "stock": "stock_share", "lost": "lost_share"}
                line["written_p99"] = figures["written_us"]["p99"]
                line["packets_per_1000"] = figures["packets_per_op"] * 1e3
            line |= {f"{key}_ppm": figures[field] * 1e6 for key, field in shares.items()}
            show(f"{Path(name).name}-{phase}/{way}", **line)


# How a cache inserts, as a target and its options. Earlier releases can run only "evict" and "echo".
WAYS = {
    "take": ["tenure", "--replace", "--reserve", "auto"],
    "claim": ["tenure", "--replace"],
    "evict": ["tenure"],
    "noop": ["noop", "--replace"],
    "echo": ["echo"],
    "echo-take": ["echo", "--replace", "--reserve", "auto"],
}
FULL_POOLS = sorted([*ROOT.glob("workloads/inserts/*.toml"), *ROOT.glob("workloads/unseen/full-*.toml")])
UNSEEN = ["unseen/serving", "unseen/brimming", "unseen/roomy"]

JOBS: dict[str, tuple[Callable[[Bench, list[str]], None], list[str]]] = {
    "single": (single, TARGETS),
    "rack": (lambda *args: rack_over("tcp", *args), ["tenure", "echo"]),
    "shm": (lambda *args: rack_over("shm", *args), ["tenure", "echo", "noop"]),
    "storm": (storm, ["tenure"]),
    "crowded": (lambda *args: by_phase("crowded", *args), ["tenure"]),
    "brim": (lambda *args: by_phase("brim", *args), ["tenure"]),
    "stream": (stream, ["tenure", "echo"]),
    "reclaim": (reclaim, ["tenure"]),
    "search": (search, ["tenure", "valkey"]),
    "curve": (curve, TARGETS),
    "cost": (cost, ["tenure", "echo"]),
    "refill": (refill, ["tenure"]),
    "large": (large, ["tenure"]),
    "written": (lambda *args: overview(["written"], *args), ["tenure", "echo"]),
    "unseen": (lambda *args: overview(UNSEEN, *args), ["tenure", "echo"]),
    "untuned": (untuned, ["tenure"]),
}
for path in FULL_POOLS:
    JOBS[path.stem] = (partial(inserts, f"{path.parent.name}/{path.stem}"), ["take", "noop"])


def print_medians(lines: Iterable[str]) -> None:
    """Name, figure, median, least, most, runs."""
    runs: dict[tuple[str, str], list[float]] = defaultdict(list)
    for name, *figures in (line.split() for line in lines if line.strip() and line[0] != "#"):
        for key, value in (figure.split("=") for figure in figures):
            runs[name, key].append(float(value))
    for (name, key), values in runs.items():
        print(name, key, statistics.median(values), min(values), max(values), len(values))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("jobs", nargs="*", metavar="JOB[:TARGET,...]", help=", ".join(JOBS))
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="whose programs to run")
    parser.add_argument("--options", default="", help="more for tenure-bench: --options=--encrypt")
    parser.add_argument("--valkey-options", default="", help="the same, for Valkey's runs only")
    parser.add_argument("--medians", action="store_true", help="sum up the lines on standard input")
    args = parser.parse_args()
    jobs = [job.partition(":") for job in args.jobs]
    if args.medians:
        print_medians(sys.stdin)
    elif not jobs or any(name not in JOBS for name, _, _ in jobs):
        parser.error(f"choose jobs from {', '.join(JOBS)}")
    bench = Bench(args.build, args.options.split(), args.valkey_options.split())
    for name, _, chosen in jobs:
        job, targets = JOBS[name]
        job(bench, chosen.split(",") if chosen else targets)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
