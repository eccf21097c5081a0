#!/usr/bin/env python3
"""Runs the tests of one or more builds. `make test` and `make check` call it.

Tests on real processes have deadlines. So each batch has cores of its own, and those with the shortest
deadlines come last, when the machine is quiet.
"""

import argparse
import collections
import contextlib
import json
import os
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
TIMES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tenure-test-times.json"
UNTIMED = 10.0  # seconds, as a guess for a test that has not run here
BATCH = 12  # tests for each start of pytest
BATCH_CORES, QUIET_CORES = 2, 8
TIMING = re.compile(r"(?m)^([\d.]+)s (?:setup|call|teardown) +(tests/.*)$")
ROUTINE = re.compile(r"^\[\d+/\d+\]|^ +Start +\d+:| Passed +[\d.]+ sec$|^[\d.]+s (setup|call|teardown) ")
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
    seconds: float = 0


@dataclass
class Suite:
    """What to run on one build."""

    flavor: str
    files: list[str] | None  # for pytest; an empty list is all
    units: str | None  # a pattern for ctest
    stalled: int = 0  # so many times, with threads held up at random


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


def run_ctest(flavor: str, pattern: str, cores: list[int]) -> Result:
    build = "build" if flavor == "release" else f"build-{flavor}"
    options = ["-j", str(len(cores)), "--output-on-failure", "--no-tests=error", "--label-exclude", "long"]
    return run(f"{flavor}-unit", cores, ["ctest", "--test-dir", build, "-R", pattern, *options])


def run_pytest(name: str, flavor: str, arguments: list[str], cores: list[int]) -> Result:
    # By default pytest keeps only its last three runs' folders, and a failure's evidence would go.
    folder = tempfile.mkdtemp(prefix="pytest-")
    options = [f"--basetemp={folder}", "--durations=0", "--durations-min=0"]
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


def read_times() -> dict[str, float]:
    return dict(json.loads(TIMES.read_text())) if TIMES.exists() else {}


def record_times(results: list[Result]) -> None:
    times: dict[str, float] = collections.defaultdict(float)
    for result in results:
        if result.passed and "stalled" not in result.name:
            for seconds, test in TIMING.findall((LOGS / f"{result.name}.log").read_text(errors="replace")):
                times[f"{result.name.split('-')[0]} {test}"] += float(seconds)
    TIMES.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile("w", dir=TIMES.parent, delete=False) as draft:
        json.dump(read_times() | times, draft)
    Path(draft.name).replace(TIMES)


def deal(suite: Suite, arguments: list[str], kind: str, marks: str, cores: int, size: int) -> list[Job]:
    """Like cards, from the longest on, so that no batch gets many long tests."""
    if suite.files is None:
        return []
    times = read_times()
    tests = collect(suite.flavor, marks, arguments + suite.files)
    seconds = {test: times.get(f"{suite.flavor} {test}", UNTIMED) for test in tests}
    tests.sort(key=seconds.__getitem__, reverse=True)
    count = -(-len(tests) // size)
    jobs = []
    for number in range(count * (suite.stalled or 1)):
        name = f"{suite.flavor}-{'stalled-' if suite.stalled else ''}{kind}{number}"
        stalls = [f"--stalls={name}"] if suite.stalled else []
        batch = tests[number % count :: count]
        batch_run = partial(run_pytest, name, suite.flavor, [*arguments, *stalls, *batch])
        jobs.append(Job(cores, batch_run, sum(map(seconds.__getitem__, batch))))
    return jobs


def plan(suites: list[Suite], arguments: list[str], cores: int) -> tuple[list[Job], list[Job]]:
    """The main phase and the quiet one. The longest start first, so that neither ends with idle cores."""

    def jobs_of(kind: str, marks: str, cores: int, size: int) -> list[Job]:
        with ThreadPoolExecutor() as threads:
            dealt = threads.map(lambda suite: deal(suite, arguments, kind, marks, cores, size), suites)
        return sorted((job for jobs in dealt for job in jobs), key=lambda job: -job.seconds)

    share = max(BATCH_CORES, cores // max(1, sum(suite.units == "." for suite in suites)))
    jobs = [
        Job(share if suite.units == "." else BATCH_CORES, partial(run_ctest, suite.flavor, suite.units))
        for suite in suites
        if suite.units
    ]
    jobs += jobs_of("heavy-", "heavy", QUIET_CORES, sys.maxsize)
    jobs += jobs_of("", "not heavy and not quiet", BATCH_CORES, BATCH)
    return jobs, jobs_of("quiet-", "quiet", QUIET_CORES, 1)


def suites_for_changes(changed: list[str]) -> list[Suite]:
    """Beside all of the release build's tests."""
    files = [path for path in changed if re.fullmatch(r"tests/.*/test_\w+\.py", path)]
    if any(re.fullmatch(r"tests/library/.*\.cc", path) for path in changed):
        files.append("tests/library/test_library.py")
    sources = [ROOT / path for path in changed if re.fullmatch(r"(src|bench)/.*_test\.cc", path)]
    names = {name for path in sources for name in re.findall(r"(?:TEST|PROP)\w*\((\w+),", path.read_text())}
    units = f"(^|/)({'|'.join(sorted(names))})[.]" if names else None
    sanitized = [Suite(flavor, files or None, units) for flavor in ("tsan", "asan")]
    return [*sanitized, Suite("release", files or None, None, stalled=1)]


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
    parser.add_argument("--changed", nargs="*", help="repeat the tests among these, sanitized and stalled")
    options = parser.parse_args()

    files = None if options.only == "unit" else options.files
    units = None if options.only == "cluster" else "."
    suites = [Suite(flavor, files, units, options.stalled or 0) for flavor in options.flavors]
    suites += suites_for_changes(options.changed or [])

    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    os.sched_setaffinity(0, cores)
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)

    queue = ThreadPoolExecutor(len(cores))
    try:
        phases = plan(suites, options.pytest, len(cores))
        results = [result for jobs in phases for result in run_all(queue, jobs, cores)]
    finally:
        queue.shutdown(wait=False, cancel_futures=True)
        for session in list(sessions):  # which Ctrl-C did not reach
            with contextlib.suppress(ProcessLookupError):
                os.killpg(session, signal.SIGINT)
    record_times(results)
    sys.exit(not report(results))


if __name__ == "__main__":
    main()
