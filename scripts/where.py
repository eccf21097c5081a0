"""Shows where the time went in reports of tenure-bench or machines.py, as tables in Markdown.

    where.py REPORT...

Hosts are ranked by their own p99, so "half" is the host in the middle, and "last" the slowest.
"""

import json
import sys
from pathlib import Path
from typing import Any

Json = dict[str, Any]
STATES = ("user", "kernel", "disk", "idle", "stolen")


def show(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def head(*titles: str) -> None:
    print()
    show(*titles)
    print("|---" * len(titles) + "|")


def in_ms(*microseconds: float) -> str:
    return " / ".join(f"{each / 1000:,.{2 if each < 10_000 else 0}f}" for each in microseconds)


def spread(values: list[float]) -> list[float]:
    """When half had finished, when 90% had, and the last."""
    ranked = sorted(values)
    return [ranked[(len(ranked) - 1) * percent // 100] for percent in (50, 90, 100)]


def worst_p99(host: Json) -> float:
    return float(max(host["claim_p99"], host["written_p99"]))


def show_requests(phases: Json) -> None:
    hosts = "hosts' p99: half / 90% / last"
    times = "Claim p50 / p99, ms", hosts, "Written p50 / p99", hosts
    head("Phase", "Ops/s", *times, "Last host: its share of the calls", "Packets a call", "Held at the end")
    for name, phase in phases.items():
        cells = []
        for what in ("claim", "written"):
            cells.append(in_ms(phase[f"{what}_us"]["p50"], phase[f"{what}_us"]["p99"]))
            cells.append(in_ms(*spread([host[f"{what}_p99"] for host in phase["hosts"]])))
        last = max(phase["hosts"], key=worst_p99)
        share = last["ops"] / max(1, sum(host["ops"] for host in phase["hosts"]))
        cells += [f"{last['head']}: {share:.1%}", f"{phase['packets_per_op']:.2f}"]
        show(name, f"{phase['ops_per_s']:,.0f}", *cells, f"{phase['held_share_at_end']:.1%}")


def time_of(machines: list[Json]) -> list[str]:
    seconds = [sum(machine["seconds"][state] for machine in machines) for state in STATES]
    return [f"{each / sum(seconds):.0%}" for each in seconds]


def show_machines(phases: Json) -> None:
    head("Phase", "Machines", "User code", "Kernel", "Disk", "Idle", "Stolen", "Cores of Tenure's processes")
    for name, phase in phases.items():
        ranked = sorted(phase["hosts"], key=worst_p99)
        heads = [host["head"] for host in ranked]
        groups = {"quickest 90% of hosts": heads[: len(heads) * 9 // 10], "last host": heads[-1:]}
        cores = {who: f"{used / phase['seconds']:.1f}" for who, used in phase["cpu_seconds_of"].items()}
        show(
            name, "devices", *time_of([each for each in phase["machines"] if each["pool"]]), cores["devices"]
        )
        for title, group in groups.items():
            machines = [each for each in phase["machines"] if set(each["agent"]) & set(group)]
            show("", title, *time_of(machines), f"{cores['workers']} on all hosts" if len(group) > 1 else "")


for path in sys.argv[1:]:
    report = json.loads(Path(path).read_text())
    print(f"\n{path}: {'every promise held' if report['promises_held'] else report['problems']}")
    show_requests(report["phases"])
    if all("machines" in phase for phase in report["phases"].values()):
        show_machines(report["phases"])
    if freed := [fence["fence_to_free_ms"] * 1000 for fence in report["fences"] if fence["fence_to_free_ms"]]:
        print(f"\n{len(freed)} fences until free, half / 90% / last: {in_ms(*spread(freed))} ms")
    print("\nClaim p99 by second, ms:", in_ms(*report["claim_p99_us_by_second"]).replace(" /", ""))
