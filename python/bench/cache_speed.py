"""Times a full cache, in which each set evicts. Prints medians for each value, as Markdown tables."""

import itertools
import multiprocessing
import time

from timing import KIB, MIB, cell, median_seconds, own_cluster, row

from tenure.cache import Cache

SIZES = {
    "64 B": 64,
    "4 KiB": 4 * KIB,
    "643 KiB": 643 * KIB,
    "3.12 MiB": int(3.12 * MIB),
    "32 MiB + 28 B": 32 * MIB + 28,
}
BATCH = 16
READERS = 7


def read_for_a_second(directory: str, size: int) -> int:
    buffer = bytearray(size)
    with Cache(directory, 0) as cache:
        end = time.perf_counter() + 1
        return sum(
            cache.get_into("0", buffer) == size for _ in iter(lambda: time.perf_counter() < end, False)
        )


def time_size(directory: str, label: str, size: int) -> None:
    capacity = min(1024 * MIB, max(2 * MIB, 1024 * size))
    value = bytearray(b"x") * size
    fresh = map(str, itertools.count(BATCH))
    keys = [str(n) for n in range(BATCH)]
    with Cache(directory, 0, capacity=capacity) as cache:
        cache.clear()
        cache.set_many((next(fresh), value) for _ in range(capacity // size + 1))
        sets = [
            median_seconds(lambda: cache.set(next(fresh), value)),
            median_seconds(lambda: cache.set_many((next(fresh), value) for _ in keys)) / BATCH,
        ]
        assert all(cache.set_many(dict.fromkeys(keys, value)))
        gets = [
            median_seconds(lambda: cache.get_into("0", value)),
            median_seconds(lambda: cache.get_many_into(keys, [value] * BATCH)) / BATCH,
        ]
        with multiprocessing.Pool(READERS) as readers:
            together = sum(readers.starmap(read_for_a_second, [(directory, size)] * READERS))
        stats = cache.stats()
        assert stats and stats.misses == 0
        share = f"{stats.value_bytes / stats.claimed_bytes:.1%}"
        row(label, *(cell(seconds, size) for seconds in sets + gets), f"{together:,}/s", share)


def main() -> None:
    with own_cluster(__doc__) as directory:
        row("value", "set", "set_many", "get_into", "get_many_into", f"{READERS} readers", "packing")
        for label, size in SIZES.items():
            time_size(directory, label, size)
        with Cache(directory, 0) as cache:
            row("a miss", cell(median_seconds(lambda: cache.get("absent"))))


if __name__ == "__main__":
    main()
