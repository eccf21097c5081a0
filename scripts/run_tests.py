#!/usr/bin/env python3
"""Runs the tests of one or more builds. `make test` calls it.

Tests on real processes have deadlines. So those under a sanitizer have fewer workers than
cores, the others, which mostly wait, run beside them, and whatever keeps a core busy has other cores.
"""

import argparse
import collections
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "build" / "test-logs"
BATCH = 12  # tests for each start of pytest
FEWEST_CORES_TO_DIVIDE = 8
ROUTINE = re.compile(r"^\[\d+/\d+\]|^ +Start +\d+:| Passed +[\d.]+ sec$")
CAUSE = re.compile(
    r"^(FAILED|ERROR|E  |seed \d+:)|\((Failed|Timeout|SEGFAULT|Subprocess aborted)\)$|: Failure$|BROKEN"
)


@dataclass
class Result:
    name: str
    passed: bool
    lines: list[str]

    def counts(self) -> collections.Counter[str]:
        """From the closing line of ctest or of pytest."""
        for line in self.lines:
            if found := re.search(r"(\d+) tests failed out of (\d+)$", line):
                return collections.Counter(passed=int(found[2]) - int(found[1]), failed=int(found[1]))
        said = re.findall(r"(\d+) (passed|failed|skipped|xfailed)", "".join(self.lines[-1:]))
        return collections.Counter({kind: int(count) for count, kind in said})


def run(name: str, cores: list[int], command: list[str]) -> Result:
    log = LOGS / f"{name}.log"
    with log.open("w") as output:
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        status = subprocess.call(pinned, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    lines = [line for line in log.read_text(errors="replace").splitlines() if not ROUTINE.search(line)]
    if status != 0:
        print(
            f"=== {name} exited with {status}: {shlex.join(command)}\n" + "\n".join(lines[-300:]), flush=True
        )
    return Result(name, status == 0, lines)


def run_ctest(flavor: str, cores: list[int]) -> Result:
    build = "build" if flavor == "release" else f"build-{flavor}"
    options = ["-j", str(len(cores)), "--output-on-failure", "--no-tests=error", "--label-exclude", "long"]
    return run(f"{flavor}-unit", cores, ["ctest", "--test-dir", build, *options])


def run_pytest(name: str, flavor: str, cores: list[int], arguments: list[str]) -> Result:
    # By default pytest keeps only its last three runs' folders, and a failure's evidence would go.
    folder = tempfile.mkdtemp(prefix="pytest-")
    options = [f"--basetemp={folder}", "--durations=3"]
    result = run(name, cores, ["scripts/pytest", flavor, *options, *arguments])
    if result.passed:
        shutil.rmtree(folder, ignore_errors=True)
    return result


def collect(flavor: str, marks: str, arguments: list[str]) -> list[str]:
    marks += " and not long" + ("" if flavor == "release" else " and not release_only")
    command = ["scripts/pytest", flavor, "--collect-only", "-m", marks, *arguments]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    if done.returncode not in (0, 5):  # 5: there are none
        sys.exit(done.stdout[-8000:] + done.stderr)
    return re.findall(r"(?m)^tests/\S+\.py::.*", done.stdout)


def report(results: list[Result]) -> bool:
    counts = sum((result.counts() for result in results), collections.Counter[str]())
    failures = [result for result in results if not result.passed]
    for result in failures:
        for line in [*filter(CAUSE.search, result.lines)][:25] or result.lines[-3:]:
            print(f"{result.name}: {line[:300]}")
    print(f"{counts['xfailed']} known issues failed as expected. The logs are in {LOGS}.")
    failed = max(counts["failed"], len(failures))
    print(f"{counts['passed']} passed, {failed} failed, {counts['skipped']} skipped")
    return counts["passed"] > 0 and not failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flavors", nargs="+", choices=["release", "narrow", "asan", "tsan"])
    parser.add_argument("--only", choices=["unit", "cluster"])
    parser.add_argument("--cores", type=int, help="use at most so many")
    parser.add_argument("--pytest", type=shlex.split, default=[], help="more options for pytest")
    options = parser.parse_args()

    quiet_cores = busy_cores = sorted(os.sched_getaffinity(0))[: options.cores]
    if divided := options.only is None and len(busy_cores) >= FEWEST_CORES_TO_DIVIDE:
        edge = len(busy_cores) * 5 // 8
        quiet_cores, busy_cores = busy_cores[:edge], busy_cores[edge:]
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)

    began = time.monotonic()
    busy = ThreadPoolExecutor(1)
    sanitized = ThreadPoolExecutor(max(2, len(quiet_cores) * 7 // 10))
    plain = ThreadPoolExecutor(len(quiet_cores) // 2) if divided else sanitized
    jobs: list[Future[Result]] = []
    on_clusters = options.flavors if options.only != "unit" else []
    try:
        if options.only != "cluster":
            jobs += [busy.submit(run_ctest, flavor, busy_cores) for flavor in options.flavors]
        if "release" in on_clusters and (tests := collect("release", "compiles", options.pytest)):
            jobs += [busy.submit(run_pytest, "compiles", "release", busy_cores, options.pytest + tests)]
        if not divided:
            wait(jobs)
        for flavor in on_clusters:
            tests = collect(flavor, "not compiles", options.pytest)
            quiet = sanitized if flavor.endswith("san") else plain
            batches = -(-len(tests) // BATCH)
            for batch in range(batches):  # dealt like cards, since slow tests are neighbours
                arguments = options.pytest + tests[batch::batches]
                jobs += [quiet.submit(run_pytest, f"{flavor}-{batch}", flavor, quiet_cores, arguments)]
        while left := wait(jobs, timeout=60).not_done:
            print(
                f"After {time.monotonic() - began:.0f} s, {len(left)} of {len(jobs)} runs are left.",
                flush=True,
            )
    finally:
        for queue in (busy, sanitized, plain):
            queue.shutdown(wait=False, cancel_futures=True)
    sys.exit(not report([job.result() for job in jobs]))


if __name__ == "__main__":
    main()
