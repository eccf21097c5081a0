"""The runs of release-0.6.0.md: `release-0.6.0.py PART...`, at the root of a built checkout.

It prints little, and the first word of each line says which load it is. For 0.5.1, copy python/bench,
tests/speed, scripts/measure.py and workloads over that release's before you build it.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path.cwd()
os.environ["PATH"] += f":{ROOT}/.tools/bin:{ROOT}/build/bin"
os.environ["PYTHONPATH"] = f"{ROOT}/build/python"
sys.path[:0] = [f"{ROOT}/scripts", f"{ROOT}/python/bench", f"{ROOT}/build/python"]
import measure
from timing import cluster_of

SHORT = {"encrypted": "enc", "'s plug-in": "", "cache in ": "c", "Python": "Py", ", shared buffer": "+buf",
         " at once": "", "sockets": "sock", "Bare ": "", "another's": "other", ", ": "/"}


def output(*argv, limit=300):
    done = subprocess.run(["timeout", "-s", "INT", "-k", "10", str(limit), *map(str, argv)], capture_output=True, text=True)
    if done.returncode:
        print("FAILED", done.returncode, done.stderr[-200:])
    return done.stdout


def table(script, *flags, limit=300):
    lines = output(sys.executable, f"python/bench/{script}.py", *flags, limit=limit).splitlines()
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in lines]


def by_way(rows, cell):
    ways = {}
    for size, name, *cells in rows[2:]:
        for long, short in SHORT.items():
            name = name.replace(long, short)
        ways.setdefault(name, []).append(cell(size, *cells))
    for name, cells in ways.items():
        print(name, *cells)


def first(cell):
    return cell.split()[0]


def bench(workload, way, options=""):
    try:
        return measure.run(workload, way, argparse.Namespace(build=ROOT / "build", options=options))
    except SystemExit as error:
        print("FAILED", way, str(error)[-250:])
        return {"phases": {}, "fences": []}


def show(name, report, phases, *keys):
    for phase in phases:
        if phase in report["phases"]:
            line = measure.figures(report["phases"][phase])
            print(name, phase, *(f"{round(line[key], 2 if line[key] < 100 else None)}" for key in keys if key in line))


def worker():
    """Write/read in GB/s for each size. For 32 MiB, the CPU of each too."""
    def cell(size, write, write_cpu, read, read_cpu):
        return f"{first(write)}/{first(read)}" + (f"[{write_cpu}/{read_cpu}]".replace(" ", "") if size == "32768" else "")

    by_way(table("data_speed", "--rounds", 2, "--only", "^(?!sockets, plain)"), cell)


def small():
    """A closer look at encrypted values of 643 KiB."""
    rows = table("data_speed", "--kib", 643, "--rounds", 11, "--only", "^encrypted, (C|Python|cache in C)|sockets, encrypted, 1")
    by_way(rows, lambda _, write, _cpu, read, cpu: f"{first(write)}/{first(read)}")


def prefix(*flags):
    """First load/second load in GB/s, and the second's CPU, for each size."""
    by_way(table("prefix_speed", "--rounds", 1, *flags), lambda _, one, _cpu, two, cpu: f"{first(one)}/{first(two)}/{cpu}")


def pool():
    """GB/s, CPU seconds a GB, and take p99."""
    for name, ways in ("read-once", "encrypted sockets-encrypted rings copy"), ("read-often", "encrypted sockets-encrypted"):
        for way in ways.split():
            show(f"{name}/{way}", bench(measure.load(name), way), ["flat-out"], "good_gb_per_s", "cpu_s_per_gb", "p99")


def job():
    """Take p50, p99, p99 until written and cores. Then the median and worst of ten bursts, for both p99s."""
    workload = measure.load("inserts/eight")
    for n in range(10):
        workload["phase"] += [{"name": f"burst{n}", "seconds": 0.1, "rate": 200000, "fill": 9},
                              {"name": f"lull{n}", "seconds": 0.3, "rate": 66667, "fill": 9}]
    for target in "tenure", "echo", "noop":
        measure.WAYS["job"] = [target, "--reserve", "auto", "--encrypt"]
        report = bench(workload, "job")
        show(f"job/{target}", report, ["full"], "p50", "p99", "written_p99", "cores", "stock_pct")
        bursts = [measure.figures(phase) for name, phase in report["phases"].items() if "burst" in name]
        p99s = [[each[key] for each in bursts if key in each] for key in ("p99", "written_p99")]
        print(" bursts", *(f"{statistics.median(each):.0f}/{max(each):.0f}" for each in p99s if each))


def reboot():
    """Take p50, p99, its worst second, the share held and cores."""
    report = bench(measure.load("half-reboot"), "take")
    show("half-reboot", report, ["full", "rebooting", "rejoined"], "p50", "p99", "worst_second", "held_pct", "cores")
    print(" fences", len(report["fences"]), "free ms", max((each["fence_to_free_ms"] or 0 for each in report["fences"]), default=0))


def cache():
    """Small gets and a claim's reads a second; then set, write, get and read for each size."""
    for transport in "shm", "tcp":
        print("cache", transport)
        for name, *cells in table("cache_speed", "--transport", transport, limit=90):
            if name[0].isdigit():
                print("", name[:7], *(re.sub(r" \(.*|,| µs|/s| ", "", cell) for cell in cells if "%" not in cell))


def inserts():
    """p50/p99/CPU in µs, over TCP, at 200 inserts a second."""
    with cluster_of("--hosts=2", "--size=32GiB", "--transport=tcp", "--overcommit") as directory:
        for line in output("build/test/insert_speed", directory, 200, 64, 4096, 2 << 20, limit=60).splitlines():
            print(first(line), "/".join(re.findall(r"_us=(\d+)", line)), end="; ")
    print()
    for name, *cells in table("insert_speed", "--transport", "tcp", limit=60)[1:]:
        print("py", name, "/".join(cells[:3]), end="; ")
    print()


def returning():
    """1,024 hosts are killed at 6 s and started from 11 s on. The percentage held in each second from 10 s."""
    workload = measure.load("half-reboot")
    workload["pool"]["size"] = "4TiB"
    workload["hosts"] |= {"count": 1024, "workers": 1}
    workload["phase"] = [{"name": name, "seconds": seconds, "rate": 36000, "fill": fill} for name, seconds, fill in
                         [("roomy", 1, 0.95), ("full", 5, 9), ("away", 5, 9), *((f"back{n}", 1, 9) for n in range(14)), ("after", 3, 9)]]
    workload["fault"] = [{"at": 6, "action": "kill", "target": "host", "count": 1024, "seconds": 5}]
    report = bench(workload, "take", "--server-cores 8")
    show("return", report, ["full", "after"], "p99", "worst_second", "held_pct")
    print(" held", *(round(100 * share) for share in report["held_share_by_second"][10:]))
    print(" hosts with no block", *(report["phases"][f"back{n}"]["held_blocks_by_host"].count(0) for n in range(14)))
    print(" healthy fenced", report["healthy_hosts_fenced"])


def faults():
    """Take p99, its worst second, p99 until written, and the percentages served at once and refused."""
    measure.WAYS["job"] = ["tenure", "--reserve", "auto", "--encrypt"]
    for name in "eight-heavy", "eight-faults":
        report = bench(measure.load(name), "job")
        phases = [phase for phase in report["phases"] if phase not in ("roomy", "filling")]
        show(name, report, phases, "p99", "worst_second", "written_p99", "at_once_pct", "kv_refused_pct")


def twice():
    """GB/s and the p99 of refusals as busy. Then light hosts' take p99 and p99 until written."""
    args = argparse.Namespace(build=ROOT / "build", options="")
    for name, keys in ("bytes/overload", ["good_gb_per_s", "busy_p99"]), ("bystanders", ["small_p99", "small_written_p99"]):
        workload = measure.load(name)
        measure.fit(workload, "encrypted", args)
        show(name, bench(workload, "encrypted"), ["flat-out", "double", "deaths", "alone"], *keys)


def waiting():
    """Of each kind of large claim: asked, refused, and the p50 and p99 in ms."""
    for name, kind in bench(measure.load("waiting-runs"), "take")["phases"]["full"]["kinds"].items():
        print("waiting", name, kind["asked"], kind["refused"], *(round(kind["claim_us"][p] / 1e3, 1) for p in ("p50", "p99")))


def plain(script, *flags):
    print(re.sub(r" \([^)]*\)| µs|\| ", "", output(sys.executable, script, *flags)).replace(" \n", "\n"), end="")


def stolen():
    return int(Path("/proc/stat").read_text().split()[8]) / 100


for part in sys.argv[1:]:
    began, before = time.monotonic(), stolen()
    name, *flags = part.split(",")
    try:
        globals()[name](*flags)
    except (Exception, SystemExit) as error:
        print("FAILED", repr(error)[-200:])
    print(f"#{name} {time.monotonic() - began:.0f}s stolen {stolen() - before:.0f}", flush=True)
