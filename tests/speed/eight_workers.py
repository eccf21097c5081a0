"""Sets 64 hosts of 8 workers beside the floors of the load generator and of the transport. It needs 32 cores.

    eight_workers.py eight eight:echo eight:noop eight-heavy eight-faults

Each argument is a file of workloads/inserts, and after a colon a target of tenure-bench.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

BENCH = Path(os.environ.get("TENURE_BUILD", "build")) / "bin" / "tenure-bench"
WORKLOADS = Path(__file__).absolute().parents[2] / "workloads" / "inserts"


def run(name):
    workload, _, target = name.partition(":")
    with tempfile.NamedTemporaryFile() as report:
        flags = "--reserve", "auto", "--target", target or "tenure", "--json", report.name
        done = subprocess.run([BENCH, WORKLOADS / f"{workload}.toml", *flags], capture_output=True, text=True)
        found = json.loads(report.read() or "{}")
    if done.returncode != 0:
        print(name, "failed:", str(found.get("problems", done.stderr))[-300:])
    for title, phase in found.get("phases", {}).items():
        if title in ("roomy", "filling"):
            continue
        take, written = phase["claim_us"], phase.get("written_us") or {"p50": 0, "p99": 0}
        cores = {who[0]: used / phase["seconds"] for who, used in phase["cpu_seconds_of"].items()}
        print(
            f"{name} {title}: take {take['p50']:.0f}/{take['p99']:.0f} us,",
            f"worst second {phase['worst_second_claim_p99_us']:.0f},",
            f"written {written['p50']:.0f}/{written['p99']:.0f},",
            f"at once {phase['at_once_share']:.2%}, refused {phase['refused_share']:.2%},",
            f"stock {phase['stock_share']:.2%}, packets {phase['packets_per_op']:.2f},",
            f"cores {sum(cores.values()):.1f} (devices {cores['d']:.1f}, workers {cores['w']:.1f})",
        )
    if "faults" in workload:
        print("take p99 by second:", *map(round, found.get("claim_p99_us_by_second", [])))


for argument in sys.argv[1:]:
    run(argument)
