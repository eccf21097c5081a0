#!/usr/bin/env python3
"""Runs the tests of one or more builds. `make test` calls it.

Tests on real processes have deadlines. So whatever keeps cores busy comes first, and each batch of them
waits for a core of its own.
"""

import argparse
import collections
import contextlib
import os
import random
import re
import shlex
import shutil
import signal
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
ROUTINE = re.compile(r"^\[\d+/\d+\]|^ +Start +\d+:| Passed +[\d.]+ sec$")
CAUSE = re.compile(
    r"^(FAILED|ERROR|E  |seed \d+:)|\((Failed|Timeout|SEGFAULT|Subprocess aborted)\)$|: Failure$|BROKEN"
)

sessions: set[int] = set()  # of the runs under way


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


def run(name: str, command: list[str]) -> Result:
    """Linux shares the cores among sessions, and each daemon of a test has its own. So does each run."""
    log = LOGS / f"{name}.log"
    with log.open("w") as output:
        process = subprocess.Popen(
            command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
    sessions.add(process.pid)
    status = process.wait()
    sessions.remove(process.pid)
    lines = [line for line in log.read_text(errors="replace").splitlines() if not ROUTINE.search(line)]
    if status != 0:
        print(
            f"=== {name} exited with {status}: {shlex.join(command)}\n" + "\n".join(lines[-300:]), flush=True
        )
    return Result(name, status == 0, lines)


def run_ctest(flavor: str, cores: int) -> Result:
    build = "build" if flavor == "release" else f"build-{flavor}"
    options = ["-j", str(cores), "--output-on-failure", "--no-tests=error", "--label-exclude", "long"]
    return run(f"{flavor}-unit", ["ctest", "--test-dir", build, *options])


def run_pytest(name: str, flavor: str, arguments: list[str]) -> Result:
    # By default pytest keeps only its last three runs' folders, and a failure's evidence would go.
    folder = tempfile.mkdtemp(prefix="pytest-")
    options = [f"--basetemp={folder}", "--durations=3"]
    result = run(name, ["scripts/pytest", flavor, *options, *arguments])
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


def deal(flavors: list[str], arguments: list[str]) -> list[tuple[str, str, list[str]]]:
    """Heavy tests are neighbours, and should be neither in one batch nor under way together."""
    batches = []
    for flavor in flavors:
        tests = collect(flavor, "not compiles", arguments)
        count = -(-len(tests) // BATCH)
        batches += [(f"{flavor}-{each}", flavor, arguments + tests[each::count]) for each in range(count)]
    random.Random(0).shuffle(batches)
    return batches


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

    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    os.sched_setaffinity(0, cores)
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)

    began = time.monotonic()
    queue = ThreadPoolExecutor(max(2, len(cores)))
    busy: dict[Future[Result], int] = {}  # with the cores that each keeps busy
    batches = []
    try:
        if options.only != "cluster":
            # Twice an even share, since some builds end early.
            share = len(cores) * 2 // max(2, len(options.flavors)) or 1
            busy |= {queue.submit(run_ctest, flavor, share): share for flavor in options.flavors}
        if options.only != "unit":
            if "release" in options.flavors and (tests := collect("release", "compiles", options.pytest)):
                busy[queue.submit(run_pytest, "compiles", "release", options.pytest + tests)] = len(cores)
            batches = deal(options.flavors, options.pytest)
        for job, needed in busy.items():
            for _ in range(needed - 1):
                queue.submit(job.result)  # which keeps a batch off that core
        jobs = [*busy, *(queue.submit(run_pytest, *batch) for batch in batches)]
        while left := [job for job in jobs if not job.done()]:
            took = time.monotonic() - began
            print(f"After {took:.0f} s, {len(left)} of {len(jobs)} runs are left.", flush=True)
            wait(left, timeout=60)
    finally:
        queue.shutdown(wait=False, cancel_futures=True)
        for session in list(sessions):  # which Ctrl-C did not reach
            with contextlib.suppress(ProcessLookupError):
                os.killpg(session, signal.SIGINT)
    sys.exit(not report([job.result() for job in jobs]))


if __name__ == "__main__":
    main()
