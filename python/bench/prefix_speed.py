"""Times encrypted loads of a long prefix: a host's own and another's, beside bare sockets and Valkey.

In each round every way gets fresh processes, which load the values twice, about 32 MiB in each call. The ways
take turns. Every byte is checked, outside the timing. CPU is that of all processes. It prints Markdown.
"""

import argparse
import collections
import contextlib
import mmap
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from data_speed import BUILD, HERE, Stage, Way, cells, cpu_seconds, on
from timing import KIB, MIB, TENURE, row

from tenure.cache import Cache

Command = Sequence[object]


@contextlib.contextmanager
def mover(stage: Stage, command: Command, size: int, count: int) -> Iterator[Way]:
    argv, pipe = on(stage.worker_cores, *command, stage.memory), subprocess.PIPE
    with subprocess.Popen(argv, stdin=pipe, stdout=pipe, text=True, pass_fds=[stage.memory]) as process:
        way = Way(" ".join(argv), process, [])
        way.ask(f"prepare {size} {count}")
        yield way


def stores(stage: Stage, length: int) -> Iterator[tuple[Command, dict[str, Command], list[int]]]:
    """For each, the command that fills it, those that load from it by name, and its servers."""
    directory, pids = stage.cluster(BUILD, "encrypted", ["--hosts=2", "--share-cache"])
    for head in range(2):
        with Cache(directory, head, shared=True, timeout=10) as cache:
            stats = cache.stats()
            assert stats
            pids.append(stats.keeper_pid)
    programs: dict[str, Command] = {
        "C++": [BUILD / "test/value_mover"],
        "Python": [sys.executable, HERE / "python_mover.py"],
    }
    programs |= {
        way: [sys.executable, HERE / "plugin_mover.py", way] for way in ("LMCache", "SGLang", "vLLM")
    }
    for name, program in programs.items():
        holder, asker = ([*program, role, directory] for role in ("holder", "asker"))
        yield holder, {f"{name}, own": holder, f"{name}, another's": asker}, pids
    bare, cores = BUILD / "test/bare_mover", len(stage.server_cores)
    for name, way, server, number in (
        ("Bare sockets", "encrypted", "serve-sockets", length),
        ("Valkey, plain", "valkey", "serve-valkey", cores),
    ):
        if way == "valkey" and not shutil.which("valkey-server"):
            print("valkey-server is not on PATH; `scripts/setup bench` installs it", file=sys.stderr)
            continue
        address, pid = stage.serve(stage.server_cores, [bare, server], number)
        far = stage.path_to(address)
        yield [bare, way, address, 1], {f"{name}, {n} at once": [bare, way, far, n] for n in (1, 4)}, [pid]


def load(ways: Sequence[Way], servers: Sequence[int], count: int, each: int) -> tuple[float, float]:
    """The seconds that it took, and those of CPU."""
    pids, part = [*servers, *(way.process.pid for way in ways)], count // len(ways)
    before = cpu_seconds(pids)
    with ThreadPoolExecutor(len(ways)) as threads:
        lines = (f"load {first} {first + part} {each}" for first in range(0, count, part))
        return max(threads.map(Way.ask, ways, lines)), cpu_seconds(pids) - before


def compare(stage: Stage, args: argparse.Namespace, size: int) -> None:
    memory = memoryview(mmap.mmap(stage.memory, 0))
    half = len(memory) // 2
    each = max(4, 32 * MIB // size // 4 * 4)  # so that four connections to Valkey share whole values
    count = half // size // (each * args.workers) * each * args.workers
    values, zeros = os.urandom(size * count), bytes(size * count)
    memory[: len(values)] = values
    loaded = memory[half:][: len(values)]
    ways: list[tuple[str, Command, list[int]]] = []
    for filler, loaders, servers in stores(stage, half):
        if wanted := [(name, way, servers) for name, way in loaders.items() if re.search(args.only, name)]:
            with mover(stage, filler, size, count) as way:
                way.ask("write")
            ways += wanted
    times = collections.defaultdict(list)
    for _ in range(args.rounds):
        for name, command, servers in random.sample(ways, len(ways)):
            with contextlib.ExitStack() as stack:
                fresh = [stack.enter_context(mover(stage, command, size, count)) for _ in range(args.workers)]
                for is_first in True, False:
                    loaded[:] = zeros
                    time.sleep(0.05)  # until the last load's threads have stopped polling
                    times[name, is_first].append(load(fresh, servers, count, each))
                    if not values.startswith(loaded):
                        sys.exit(f"{name} loaded other bytes than were set")
    gigabytes = len(values) / 1e9
    for name, _, _ in ways:
        figures: list[str] = []
        for passes in times[name, True], times[name, False]:
            figures += cells([gigabytes / wall for wall, _ in passes])[:1]
            figures.append(f"{statistics.median(cpu for _, cpu in passes) / gigabytes:.2f}")
        row(size // KIB, name, *figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kib", type=int, nargs="+", default=[643, 4096, 32768], help="of a value")
    parser.add_argument("--pass-mib", type=int, default=1024, help="what a load moves")
    parser.add_argument("--rounds", type=int, default=3, help="of each way and size")
    parser.add_argument("--cores", type=int, default=4, help="for each end")
    parser.add_argument("--workers", type=int, default=1, help="processes that each load a part at once")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="delay TCP")
    parser.add_argument("--only", default="", metavar="REGEX", help="the ways to time")
    args = parser.parse_args()
    if min(args.rounds, args.cores, args.workers, *args.kib) < 1:
        parser.error("--rounds, --cores, --workers and --kib must be positive")
    if args.workers * max(32 * MIB, 4 * max(args.kib) * KIB) > args.pass_mib * MIB:
        parser.error("--pass-mib must hold 32 MiB and four values for each worker")
    os.environ["PATH"] = f"{TENURE.parent}:{os.environ['PATH']}"  # for the cache's keeper
    row("KiB", "Way", "First load, GB/s", "CPU s/GB", "Second load, GB/s", "CPU s/GB")
    row(*["---"] * 6)
    for kib in args.kib:
        with Stage(args) as stage:
            compare(stage, args, kib * KIB)


if __name__ == "__main__":
    main()
