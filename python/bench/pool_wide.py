"""Measures the pool-wide cache on a cluster of its own, and checks every value that it gets."""

import argparse
import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from timing import KIB, MIB, TENURE, cell, cluster_of, row

from tenure.cache import Cache

PAGE = 643 * KIB
CORES = sorted(os.sched_getaffinity(0))


def value_of(key: str, size: int) -> bytes:
    return (random.Random(key).randbytes(1021) * (size // 1021 + 1))[:size]


def timed(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return time.perf_counter() - began


def p99(times: Sequence[float]) -> float:
    return sorted(times)[len(times) * 99 // 100]


class Prompt:
    def __init__(self, name: str, pages: int, size: int) -> None:
        self.keys = [f"{name}-{page}" for page in range(pages)]
        self.values = [value_of(key, size) for key in self.keys]
        self.buffers = [bytearray(value) for value in self.values]
        self.missed = 0

    def store(self, cache: Cache) -> None:
        assert all(cache.set_many(zip(self.keys, self.values, strict=True)))

    def load(self, cache: Cache) -> float:
        for buffer in self.buffers:
            buffer[:8] = bytes(8)
        began = time.perf_counter()
        sizes = cache.get_many_into(self.keys, self.buffers)
        self.ended = time.perf_counter()
        assert all(
            not size or got == value
            for size, got, value in zip(sizes, self.buffers, self.values, strict=True)
        )
        self.missed += None in sizes
        return self.ended - began


def replay(caches: list[Cache], requests: list[list[str]], size: int) -> float:
    """The share of pages that hit, when each request goes to any host, which stores what it misses."""
    draw, hits = random.Random(1), 0
    buffers = [bytearray(size) for _ in range(max(map(len, requests)))]
    for keys in requests:
        cache, values = draw.choice(caches), [value_of(key, size) for key in keys]
        found = cache.get_many_into(keys, buffers[: len(keys)])
        assert all(buffers[at] == values[at] for at, hit in enumerate(found) if hit)
        hits += len(keys) - found.count(None)
        cache.set_many((keys[at], values[at]) for at, hit in enumerate(found) if not hit)
    return hits / sum(map(len, requests))


def hits(directory: str, options: argparse.Namespace) -> None:
    """A chat trace (see scripts/hit_rates.py), with as many values as fill 8 TiB at 160 MiB each."""
    requests = [[*map(str, json.loads(line)["hash_ids"])] for line in options.trace.read_text().splitlines()]
    for label, hosts, shared in [
        ("one cache", 1, False),
        ("private", options.hosts, False),
        ("shared", options.hosts, True),
    ]:
        caches = [
            Cache(directory, head, capacity=2048 * MIB // hosts, shared=shared) for head in range(hosts)
        ]
        row(label, f"{replay(caches, requests, 40 * KIB):.1%}")
        for cache in caches:
            cache.clear()
            cache.close()


def speed(directory: str, options: argparse.Namespace) -> None:
    caches = [Cache(directory, 0), Cache(directory, 0, shared=True), Cache(directory, 1, shared=True)]
    misses = [[f"{number}-{page}" for page in range(256)] for number in range(2000)]
    times = [timed(functools.partial(caches[2].exists_many, keys)) for keys in misses]
    row("a miss of 256 keys", cell(statistics.median(times)), f"p99 {cell(p99(times))}")
    row("batch", "private set", "shared set", "private get", "own host's", "another's", "share")
    for pages, size in [(1, 64), (1, PAGE), (256, 4 * KIB), (256, PAGE), (40, 32 * MIB)]:
        prompt, total = Prompt("prompt", pages, size), pages * size
        rounds = range(max(5, min(2000, 2048 * MIB // total)))
        sets = [[timed(functools.partial(prompt.store, cache)) for cache in caches[:2]] for _ in rounds]
        gets = [[prompt.load(cache) for cache in caches] for _ in rounds]
        medians = [statistics.median(each) for each in [*zip(*sets, strict=True), *zip(*gets, strict=True)]]
        assert prompt.missed == 0
        row(
            f"{pages} x {size:,} B",
            *(cell(each, total) for each in medians),
            f"{medians[2] / medians[4]:.0%}",
        )
        for cache in caches:
            cache.clear()


def read_prefix(directory: str, head: int, start: float, rest: float, shared: bool) -> tuple[int, int]:
    prompt, reads = Prompt("prefix", 8, PAGE), 0
    with Cache(directory, head, shared=shared) as cache:
        while not shared and not all(cache.set_many(zip(prompt.keys, prompt.values, strict=True))):
            time.sleep(0.1)
        while (due := max(start + reads * rest, time.monotonic())) < start + 5:
            time.sleep(max(0, due - time.monotonic()))
            prompt.load(cache)
            reads += 1
    return reads, prompt.missed


def crowd(directory: str, options: argparse.Namespace) -> None:
    """All other hosts read a prefix at the same moments, while its holder gets pages of its own. They have
    half of the cores, and the holder two. To tell it from busy devices, they also read private copies.
    """
    os.sched_setaffinity(0, CORES[:2])
    holder, own = Cache(directory, 0, shared=True), Prompt("own", 1, PAGE)
    for prompt in own, Prompt("prefix", 8, PAGE):
        prompt.store(holder)

    def own_times(until: float) -> Iterator[float]:
        while time.monotonic() < until:
            yield own.load(holder)

    row("prefix", "every", "reads", "missed", "the holder's p50 and p99 alone", "and meanwhile")
    spawn = multiprocessing.get_context("spawn")
    with spawn.Pool(options.hosts - 1, os.sched_setaffinity, (0, CORES[len(CORES) // 2 :])) as others:
        for rest, shared in itertools.product([0.25, 0.0], [True, False]):
            start = time.monotonic() + 10
            tasks = [(directory, head, start, rest, shared) for head in range(1, options.hosts)]
            reading = others.starmap_async(read_prefix, tasks, 1)
            time.sleep(8)
            spells = [[*own_times(until)] for until in (start, start + 5)]
            reads, missed = map(sum, zip(*reading.get(), strict=True))
            times = (f"{cell(statistics.median(each))}, {cell(p99(each))}" for each in spells)
            row("the holder's" if shared else "their own", f"{rest} s", reads, missed + own.missed, *times)


def faults(directory: str, options: argparse.Namespace) -> None:
    """How long after a fault in a stream of long gets the first one ends that misses."""

    def strike(fault: str, head: int, pid: int, moments: list[float]) -> None:
        if fault == "fence":
            subprocess.run([TENURE, "fence", str(head), "--dir", directory], check=True, capture_output=True)
        else:
            os.kill(pid, signal.Signals[fault])
        moments.append(time.perf_counter())

    asker, prompt = Cache(directory, 0, shared=True), Prompt("prompt", 512, PAGE)
    heads = iter(range(1, options.hosts))
    for fault in ["SIGSTOP", "SIGKILL", "fence"]:
        waits = []
        for _, head in zip(range((options.hosts - 1) // 3), heads, strict=False):
            with Cache(directory, head, shared=True) as holder:
                prompt.store(holder)
                stats = holder.stats()
                assert stats
                moments: list[float] = []
                delay, prompt.missed = prompt.load(asker) * random.uniform(0.1, 0.6), 0
                (timer := threading.Timer(delay, strike, [fault, head, stats.keeper_pid, moments])).start()
                while not prompt.missed:
                    took = prompt.load(asker)
                timer.join()
                waits.append(max(0, min(took, prompt.ended - moments[0])))
                with contextlib.suppress(ProcessLookupError):
                    os.kill(stats.keeper_pid, signal.SIGCONT)
                holder.clear()
        row(fault, *(f"{wait * 1e3:.0f} ms" for wait in waits))


def drains(directory: str, options: argparse.Namespace) -> None:
    """Every host has a prompt, and the last keeps getting the first's and setting pages of its own."""
    caches = [Cache(directory, head, shared=True) for head in range(options.hosts)]
    prompts = [Prompt(f"prompt-{head}", 2048 // options.hosts, PAGE) for head in range(options.hosts)]
    for cache, prompt in zip(caches, prompts, strict=True):
        prompt.store(cache)
    own = Prompt("own", 16, PAGE)
    row("drain", "took", "values that stayed", "gets that missed meanwhile")
    for kind in ["device", "host"]:
        began, gets, missed = time.monotonic(), 0, 0
        with subprocess.Popen(
            [TENURE, kind, "drain", "0", "--dir", directory], stdout=subprocess.PIPE
        ) as drain:
            while drain.poll() is None:
                own.store(caches[-1])
                page = random.randrange(len(prompts[0].keys))
                value = caches[-1].get(prompts[0].keys[page])
                assert value in (None, prompts[0].values[page])
                gets, missed = gets + 1, missed + (value is None)
        took = time.monotonic() - began
        kept = [
            caches[-1].get(key) == value
            for each in prompts
            for key, value in zip(each.keys, each.values, strict=True)
        ]
        assert drain.returncode == 0
        row(kind, cell(took), f"{sum(kept)} of {len(kept)}", f"{missed} of {gets}")


def main() -> None:
    measures = {measure.__name__: measure for measure in (hits, speed, crowd, faults, drains)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--trace", type=Path, default="conversation_trace.jsonl")
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--devices", type=int, default=2)
    parser.add_argument("--transport", choices=["tcp", "shm"], default="tcp")
    options = parser.parse_args()
    shape = [f"--{name}={getattr(options, name)}" for name in ("hosts", "devices", "transport")]
    if options.measure == "crowd":
        os.sched_setaffinity(0, CORES[2 : len(CORES) // 2] or CORES)
    with cluster_of(*shape, "--size=16GiB", "--overcommit", "--share-cache") as directory:
        measures[options.measure](directory, options)


if __name__ == "__main__":
    main()
