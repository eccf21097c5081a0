"""Runs workloads with their phases cut short, and prints one line a phase.

compare.py BENCH [echo:]FILE:SECONDS[@PHASE,...]...
"""

import json
import pathlib
import re
import subprocess
import sys
import tempfile

for job in sys.argv[2:]:
    *target, file, seconds = job.split(":")
    with tempfile.TemporaryDirectory() as folder:
        short, out = pathlib.Path(folder, "short.toml"), pathlib.Path(folder, "out.json")
        text = pathlib.Path(file).read_text()
        seconds, _, only = seconds.partition("@")
        if only:
            head, *phases = text.split("[[phase]]")
            kept = [each for each in phases if re.search(f'name = "({only.replace(",", "|")})"', each)]
            text = "[[phase]]".join([head, *kept])
        short.write_text(re.sub(r"(?m)^seconds = .*", f"seconds = {seconds}", text))
        command = [*sys.argv[1].split(), short, "--json", out, "--target", *(target or ["tenure"])]
        code = subprocess.run(command, capture_output=True, check=False).returncode
        print("#", *target, pathlib.Path(file).stem, f"exit {code}" if code else "")
        for name, phase in json.loads(out.read_text())["phases"].items() if out.exists() else ():
            kinds = (
                f"{kind[:7]} {seen['claim_us']['p99']:.0f}"
                + (
                    f" -{seen['refused']}/{seen['asked']}({seen['refused_with_room']})"
                    if seen["refused"]
                    else ""
                )
                for kind, seen in phase["kinds"].items()
            )
            print(
                f"{name}: {', '.join(kinds)}; no {phase['refusal_us']['p99']:.0f}",
                f"rel {phase['release_us']['p99']:.0f} rt {phase['round_trips_per_op']:.2f}",
                f"miss {100 * phase['cas_failed_share']:.2f} held {100 * phase['held_share_at_end']:.2f}",
                f"cores {phase['cpu_seconds'] / float(seconds):.1f}",
            )
