#!/usr/bin/env python3
"""Runs the tests of one or more builds. `make test` calls it.

Tests on real processes have deadlines. So each batch has cores of its own, and those with the shortest
deadlines come last, when the machine is quiet.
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
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "build" / "test-logs"
FAILURES = ROOT / "build" / "failed-tests"  # whose logs outlast later runs
BATCH = 12  # tests for each start of pytest
BATCH_CORES, QUIET_CORES = 2, 8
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


@dataclass
class Job:
    cores: int
    run: Callable[[list[int]], Result]


def run(name: str, cores: list[int], command: list[str]) -> Result:
    command = ["taskset", "-c", ",".join(map(str, cores)), *command]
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
        FAILURES.mkdir(exist_ok=True)
        shutil.copy(log, FAILURES / f"{time.strftime('%Y%m%d-%H%M%S')}-{log.name}")
        print(
            f"=== {name} exited with {status}: {shlex.join(command)}\n" + "\n".join(lines[-300:]), flush=True
        )
    return Result(name, status == 0, lines)


def run_ctest(flavor: str, cores: list[int]) -> Result:
    build = "build" if flavor == "release" else f"build-{flavor}"
    options = ["-j", str(len(cores)), "--output-on-failure", "--no-tests=error", "--label-exclude", "long"]
    return run(f"{flavor}-unit", cores, ["ctest", "--test-dir", build, *options])


def run_pytest(name: str, flavor: str, arguments: list[str], cores: list[int]) -> Result:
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


def deal(options: argparse.Namespace, kind: str, marks: str, cores: int, size: int) -> list[Job]:
    """Long tests are neighbours, and should not be in one batch."""
    jobs = []
    for flavor in options.flavors:
        tests = collect(flavor, marks, options.pytest + options.files)
        count = -(-len(tests) // size)
        for number in range(count * (options.stalled or 1)):
            name = f"{flavor}-{kind}{number}"
            stalls = [f"--stalls={name}"] if options.stalled else []
            arguments = [*options.pytest, *stalls, *tests[number % count :: count]]
            jobs.append(Job(cores, partial(run_pytest, name, flavor, arguments)))
    random.Random(0).shuffle(jobs)
    return jobs


def plan(options: argparse.Namespace, cores: int) -> tuple[list[Job], list[Job]]:
    """The main phase, longest first, and the quiet one."""
    jobs = []
    share = max(BATCH_CORES, cores // len(options.flavors))
    if options.only != "cluster":
        jobs += [Job(share, partial(run_ctest, flavor)) for flavor in options.flavors]
    if options.only == "unit":
        return jobs, []
    jobs += deal(options, "heavy-", "heavy", share, sys.maxsize)
    jobs += deal(options, "", "not heavy and not quiet", BATCH_CORES, BATCH)
    return jobs, deal(options, "quiet-", "quiet", QUIET_CORES, 1)


def run_all(queue: ThreadPoolExecutor, jobs: list[Job], cores: list[int]) -> list[Result]:
    """In order, each as soon as its cores are free."""
    free, waiting = list(cores), collections.deque(jobs)
    running: dict[Future[Result], list[int]] = {}
    results = []
    began = told = time.monotonic()
    while waiting or running:
        while waiting and (needed := min(waiting[0].cores, len(cores))) <= len(free):
            own, free = free[:needed], free[needed:]
            running[queue.submit(waiting.popleft().run, own)] = own
        for job in wait(running, return_when=FIRST_COMPLETED).done:
            free += running.pop(job)
            results.append(job.result())
        if (now := time.monotonic()) > told + 60:
            print(f"After {now - began:.0f} s, {len(results)} of {len(jobs)} runs are done.", flush=True)
            told = now
    return results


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
    parser.add_argument("--files", nargs="+", default=[], help="only pytest's tests in these")
    parser.add_argument("--stalled", type=int, help="run those so many times, with threads held up at random")
    options = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    os.sched_setaffinity(0, cores)
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)

    queue = ThreadPoolExecutor(len(cores))
    try:
        results = [result for jobs in plan(options, len(cores)) for result in run_all(queue, jobs, cores)]
    finally:
        queue.shutdown(wait=False, cancel_futures=True)
        for session in list(sessions):  # which Ctrl-C did not reach
            with contextlib.suppress(ProcessLookupError):
                os.killpg(session, signal.SIGINT)
    sys.exit(not report(results))


if __name__ == "__main__":
    main()
