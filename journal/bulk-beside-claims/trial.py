"""Runs short workloads under each variant of variants.patch: trial.py BUILD PART..."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

BUILD, *PARTS = sys.argv[1:]
WORKLOADS = Path(__file__).parents[2] / "workloads"


def phase(name: str, rate: int, fill: float, more: str = "") -> str:
    return f'[[phase]]\nname = "{name}"\nseconds = 1.2\nrate = {rate}\nfill = {fill}\nswing = 0.02\n{more}\n'


def head(workload: str, hosts: int = 64) -> str:
    text = (WORKLOADS / f"{workload}.toml").read_text().split("[[phase]]")[0]
    return re.sub("count = 64", f"count = {hosts}", text).replace("8TiB", "2TiB")


def run(text: str, variant: str, *options: str) -> dict:
    switches = dict(f"X_{each}".split("=") for each in variant.split() if "=" in each)
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "load.toml").write_text(text)
        command = [f"{BUILD}/bin/tenure-bench", f"{folder}/load.toml", "--json", f"{folder}/out", *options]
        done = subprocess.run(command, env=os.environ | switches, capture_output=True, check=False)
        if done.returncode != 0:
            print("FAILED", done.stderr[-100:])
        return json.loads(Path(folder, "out").read_text())


def stream(variant: str) -> str:
    load = [phase("warm", 100_000, 0.85).replace("1.2", "0.4"), phase("a", 100_000, 0.85)]
    load.append(phase("b", 100_000, 0.85, "streaming_hosts = 16"))
    phases = run(head("stream") + "".join(load), variant)["phases"]
    alone, beside = (phases[name]["claim_from_send_us"] for name in "ab")
    written = phases["b"]["streamed_bytes_per_s"] / 1e9
    return f"p99 {alone['p99']:.0f}>{beside['p99']:.0f} p50 {beside['p50']:.0f} {written:.1f}GB/s"


def prompts(variant: str) -> str:
    load = phase("warm", 200_000, 0.58).replace("1.2", "0.4") + phase("a", 200_000, 0.58)
    target = "echo" if variant == "echo" else "tenure"
    kinds = run(head("prompts").replace("2TiB", "8TiB") + load, variant, "--target", target)["phases"]["a"][
        "kinds"
    ]
    return " ".join(f"{kind} {each['claim_us']['p99']:.0f}" for kind, each in kinds.items())


def plain(variant: str) -> str:
    """As in "crowd shm RING=1 --reserve=1024", or "lone tcp --target=echo"."""
    shape, transport, *rest = variant.split()
    text, rate = (head("single", 1), 1500) if shape == "lone" else (head("rack", 16), 50_000)
    load = phase("warm", rate, 0.5).replace("1.2", "0.4") + phase("a", rate, 0.5)
    options = [word for word in rest if word.startswith("--")]
    switches = " ".join(word for word in rest if word not in options)
    timed = run(text + load, switches, "--server-cores=2", "--transport", transport, *options)["phases"]["a"]
    calls = timed["ops_per_s"] * timed["seconds"]
    cpu = timed["cpu_seconds_of"]
    server, workers = cpu.get("devices", 0) / calls * 1e6, cpu["workers"] / calls * 1e6
    return f"p50 {timed['claim_from_send_us']['p50']:.1f} cpu {server:.0f}+{workers:.0f}"


for part in PARTS:
    kind, _, chosen = part.partition(":")
    print(part, {"stream": stream, "prompts": prompts, "plain": plain}[kind](chosen), flush=True)
