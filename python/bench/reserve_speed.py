"""Times one Python thread's takes from a reserve. A take and its release are two operations."""

import asyncio
import time

from timing import own_cluster, row

import tenure
import tenure.aio

TAKES = 1_000_000


def report(label: str, began: float, cpu_began: float) -> None:
    took = time.perf_counter() - began
    row(label, f"{2 * TAKES / took:,.0f}", f"{(time.process_time() - cpu_began) / took:.1f}")


def time_takes(worker: tenure.Worker, most: int, blocks: int) -> None:
    with worker.reserve(most) as reserve:
        began = time.perf_counter(), time.process_time()
        for _ in range(TAKES):
            reserve.take(blocks)
        report(f"{blocks} of {most}", *began)


async def time_awaited_takes(worker: tenure.aio.Worker) -> None:
    async with await worker.reserve(1024) as reserve:
        began = time.perf_counter(), time.process_time()
        for _ in range(TAKES):
            await reserve.take()
        report("1 of 1024, asyncio", *began)


def main() -> None:
    with own_cluster(__doc__, size="1TiB") as directory, tenure.connect(directory, head=0) as worker:
        row("blocks", "operations/s", "the worker's cores")
        for most, blocks in [(64, 1), (1024, 1), (1024, 4)]:
            time_takes(worker, most, blocks)
        asyncio.run(time_awaited_takes(tenure.aio.Worker(worker)))


if __name__ == "__main__":
    main()
