"""Times a take and its write from a worker that sleeps between inserts, as one of many on a host does."""

import asyncio
import collections
import contextlib
import random
import resource
import statistics
import time
from collections.abc import Iterator

from timing import KIB, MIB, own_cluster, row

import tenure
import tenure.aio

SIZES = {"64 B": 64, "4 KiB": 4 * KIB, "2 MiB": 2 * MIB}
RATE = 200
KEPT = 64


def gaps() -> list[float]:
    chance = random.Random(1)
    return [chance.expovariate(RATE) for _ in range(2 * RATE)]


def switches() -> int:
    used = resource.getrusage(resource.RUSAGE_SELF)
    return used.ru_nvcsw + used.ru_nivcsw


@contextlib.contextmanager
def timed(name: str) -> Iterator[list[float]]:
    times: list[float] = []
    cpu, before = time.process_time(), switches()
    yield times
    each = (time.process_time() - cpu) / len(times)
    cuts = statistics.quantiles(times, n=100)
    row(
        name,
        *(f"{1e6 * s:.0f}" for s in (cuts[49], cuts[98], each)),
        f"{(switches() - before) / len(times):.1f}",
    )


def time_blocking(directory: str, name: str, value: bytes | None) -> None:
    kept: collections.deque[tenure.Claim] = collections.deque(maxlen=KEPT)
    with tenure.connect(directory, 0) as worker, worker.reserve() as reserve, timed(name) as times:
        for gap in gaps():
            time.sleep(gap)
            began = time.perf_counter()
            if value:
                kept.append(reserve.take())
                kept[-1].write(0, value)
            times.append(time.perf_counter() - began)


async def time_awaited(directory: str, name: str, value: bytes | None) -> None:
    kept: collections.deque[tenure.aio.Claim] = collections.deque(maxlen=KEPT)
    async with await tenure.aio.connect(directory, 0) as worker:
        reserve = await worker.reserve()
        with timed(f"{name}, asyncio") as times:
            for gap in gaps():
                await asyncio.sleep(gap)
                began = time.perf_counter()
                if value:
                    kept.append(await reserve.take())
                    await kept[-1].write(0, value)
                times.append(time.perf_counter() - began)


def main() -> None:
    with own_cluster(__doc__) as directory:
        row("an insert of", "p50, µs", "p99", "CPU", "context switches")
        for name, value in [("nothing", None), *((name, b"x" * size) for name, size in SIZES.items())]:
            time_blocking(directory, name, value)
            asyncio.run(time_awaited(directory, name, value))


if __name__ == "__main__":
    main()
