"""Who waits for a core beside whole-block writers, and what it costs claims: run_queues.py BUILD VARIANT...

A variant joins these with "+": "none", "bulk" (the device's bulk threads get the idle class), "nice" (they
get nice 19), "batch" (the batch class), "writers" (the writing workers get the idle class),
"apart" (they get 8 of the hosts' cores, and the other workers the rest) and "echo".
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

BUILD, *VARIANTS = sys.argv[1:]
HEAD = (Path(__file__).parents[2] / "workloads/stream.toml").read_text().split("[[phase]]")[0]
PHASES = [("warm", 0.4, 0), ("alone", 1.5, 0), ("sort", 1.2, 16), ("beside", 2, 16)]
LOAD = HEAD.replace("8TiB", "2TiB") + "".join(
    f'[[phase]]\nname = "{name}"\nseconds = {seconds}\nrate = 100000\nfill = 0.85\nstreaming_hosts = {hosts}\n'
    for name, seconds, hosts in PHASES
)


def threads(root: int) -> dict[int, tuple[int, str]]:
    """Each thread's process and name, for the children of `root`."""
    children = [
        int(pid)
        for task in Path(f"/proc/{root}/task").iterdir()
        for pid in (task / "children").read_text().split()
    ]
    tasks = [(pid, task) for pid in children for task in Path(f"/proc/{pid}/task").glob("*")]
    return {int(task.name): (pid, (task / "comm").read_text().strip()) for pid, task in tasks}


def counts(tids: list[int]) -> dict[int, list[int]]:
    """Nanoseconds on a core, nanoseconds waiting for one, and turns."""
    return {tid: [int(word) for word in Path(f"/proc/{tid}/schedstat").read_text().split()] for tid in tids}


def during(seconds: float, tids: list[int]) -> dict[int, list[int]]:
    before = counts(tids)
    time.sleep(seconds)
    return {tid: [b - a for a, b in zip(before[tid], now, strict=True)] for tid, now in counts(tids).items()}


def run(variant: str, folder: str) -> str:
    Path(folder, "load.toml").write_text(LOAD)
    target = "echo" if "echo" in variant else "tenure"
    command = [
        f"{BUILD}/bin/tenure-bench",
        f"{folder}/load.toml",
        "--json",
        f"{folder}/out",
        "--target",
        target,
    ]
    bench = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while True:
        assert bench.poll() is None
        with suppress(FileNotFoundError, ProcessLookupError):  # threads come and go while it starts
            every = threads(bench.pid)
            bulk = [tid for tid, (_, name) in every.items() if name == "bulk"]
            if sum(sum(each[:2]) for each in during(0.15, bulk).values()) > 4e8:
                break
    device = every[bulk[0]][0]
    outputs = {pid: Path(f"/proc/{pid}/fd/1").resolve().stem.split("-") for pid, _ in every.values()}
    workers = {pid: int(words[1]) for pid, words in outputs.items() if words[0] == "worker"}
    writers = sorted(workers, key=workers.__getitem__)[-32:]
    kinds = {
        "claims": [tid for tid, entry in every.items() if entry == (device, "claims")],
        "bulk": bulk,
        "writers": [tid for tid, (pid, _) in every.items() if pid in writers],
        "claimers": [tid for tid, (pid, _) in every.items() if pid in workers and pid not in writers],
    }
    if "apart" in variant:
        cores = sorted(os.sched_getaffinity(writers[0]))
        for kind, own in (("writers", cores[:8]), ("claimers", cores[8:])):
            for tid in kinds[kind]:
                os.sched_setaffinity(tid, own)
    for word in variant.split("+"):
        for tid in kinds.get(word, []):
            os.sched_setscheduler(tid, os.SCHED_IDLE, os.sched_param(0))
        for tid in bulk if word == "nice" else []:
            os.setpriority(os.PRIO_PROCESS, tid, 19)
        for tid in bulk if word == "batch" else []:
            os.sched_setscheduler(tid, os.SCHED_BATCH, os.sched_param(0))
    time.sleep(1.1)
    seen = during(1, list(every))
    bench.wait()
    phases = json.loads(Path(folder, "out").read_text())["phases"]
    alone, beside = (phases[name]["claim_from_send_us"]["p99"] for name in ("alone", "beside"))
    waits = " ".join(
        f"{kind[:6]} {sum(seen[t][0] for t in tids) / 1e9:.1f}/{sum(seen[t][1] for t in tids) / 1e9:.1f}"
        for kind, tids in kinds.items()
    )
    return f"p99 {alone:.0f}>{beside:.0f} {phases['beside']['streamed_bytes_per_s'] / 1e9:.1f}GB/s run/wait: {waits}"


for variant in VARIANTS:
    with tempfile.TemporaryDirectory() as folder:
        print(variant, run(variant, folder), flush=True)
