"""Times the cache beside a claim's own accesses, and checks every value that it gets. Prints Markdown."""

import itertools
import multiprocessing
import random
import statistics
import time
from collections.abc import Callable

from timing import KIB, MIB, cell, own_cluster, row

import tenure
from tenure.cache import Cache

SIZES = {"64 B": 64, "643 KiB": 643 * KIB, "3.12 MiB": int(3.12 * MIB), "32 MiB + 28 B": 32 * MIB + 28}
FULL = 512 * MIB  # of the cache and of the claim, so that neither stays in the processor's caches
SMALL_KEYS = 100_000
SECONDS = 1.2


def small_value(key: str) -> bytes:
    return key.encode().ljust(64, b".")


def rate_of(call: Callable[[str], bytes | None], pairs: list[tuple[str, bytes]], start: float) -> float:
    time.sleep(max(0, start - time.monotonic()))
    began = time.monotonic()
    for count, (key, value) in enumerate(itertools.cycle(pairs)):
        assert call(key) == value
        if count % 100 == 0 and (took := time.monotonic() - began) > SECONDS:
            return count / took
    raise AssertionError


def read_for_a_while(directory: str, start: float) -> tuple[float, float]:
    """Gets a second, of which nine in ten go to a tenth of the keys. Then a claim's own reads a second."""
    keys = [str(random.randrange(SMALL_KEYS // (10 if n % 10 else 1))) for n in range(50_000)]
    with (
        Cache(directory, 0, timeout=20) as cache,
        tenure.connect(directory, 0) as worker,
        worker.claim() as claim,
    ):
        claim.write(0, small_value(""))
        gets = rate_of(cache.get, [(key, small_value(key)) for key in keys], start)
        return gets, rate_of(lambda _: claim.read(0, 64), [("", small_value(""))], start + SECONDS)


def time_small_gets(directory: str) -> None:
    row("processes", "single 64 B gets", "a claim's 64 B reads")
    with Cache(directory, 0, timeout=20) as cache:
        assert all(cache.set_many((key, small_value(key)) for key in map(str, range(SMALL_KEYS))))
        for processes in (1, 8):
            with multiprocessing.get_context("spawn").Pool(processes) as pool:
                rates = pool.starmap(read_for_a_while, [(directory, time.monotonic() + 0.7)] * processes, 1)
            row(processes, *(f"{sum(each):,.0f}/s" for each in zip(*rates, strict=True)))
        cache.clear()


def medians(*calls: Callable[[], object]) -> list[float]:
    """In short turns, so that a slow moment of the machine falls on all alike."""
    times: list[list[float]] = [[] for _ in calls]
    for _, (call, taken) in itertools.product(range(5), zip(calls, times, strict=True)):
        end = time.perf_counter() + 0.08
        while (began := time.perf_counter()) < end:
            call()
            taken.append(time.perf_counter() - began)
    return [statistics.median(taken) for taken in times]


def time_size(directory: str, label: str, size: int) -> None:
    """In a full cache, where each set evicts, and in a claim that has been written before."""
    count = min(FULL // size, 32_768)
    blocks = -(-count * size // tenure.BLOCK_SIZE)
    value, buffer = random.randbytes(size), bytearray(size)
    fresh = map(str, itertools.count())
    with (
        Cache(directory, 0, capacity=blocks * tenure.BLOCK_SIZE, timeout=20) as cache,
        tenure.connect(directory, 0) as worker,
        worker.claim(blocks) as claim,
    ):
        assert all(cache.set_many((next(fresh), value) for _ in range(count)))
        for n in range(count):
            claim.write(n * size, value)
        offsets = itertools.cycle(range(0, count * size, size))
        write, store = medians(
            lambda: claim.write(next(offsets), value), lambda: cache.set(next(fresh), value)
        )
        newest = int(next(fresh))
        keys = [key for key in map(str, range(newest - count, newest)) if key in cache]
        assert len(keys) > 0.9 * count and all(cache.get(key) == value for key in keys)
        turns = itertools.cycle(keys)
        read, load = medians(
            lambda: claim.read_into(next(offsets), buffer), lambda: cache.get_into(next(turns), buffer)
        )
        stats = cache.stats()
        assert buffer == value and stats and stats.misses == 0
        shares = f"{write / store:.0%}", f"{read / load:.0%}"
        row(
            label,
            cell(store, size),
            cell(write, size),
            shares[0],
            cell(load, size),
            cell(read, size),
            shares[1],
        )
        cache.clear()


def main() -> None:
    with own_cluster(__doc__) as directory:
        time_small_gets(directory)
        row("value", "set", "a claim's write", "share", "get_into", "a claim's read", "share")
        for label, size in SIZES.items():
            time_size(directory, label, size)


if __name__ == "__main__":
    main()
