"""Counts one Python thread's claims and releases a second: blocking, in batches, and from asyncio."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from timing import own_cluster

import tenure
import tenure.aio

SECONDS = 1.0


def show(name: str, operations: int, cpu_before: float) -> None:
    cores = (time.process_time() - cpu_before) / SECONDS
    print(f"{name} ops_per_s={operations / SECONDS:.0f} cores={cores:.1f}")


def count(name: str, pairs: int, step: Callable[[], object]) -> None:
    steps, cpu, end = 0, time.process_time(), time.perf_counter() + SECONDS
    while time.perf_counter() < end:
        step()
        steps += 1
    show(name, 2 * pairs * steps, cpu)


async def count_tasks(name: str, tasks: int, claim: Callable[[], Awaitable[tenure.aio.Claim]]) -> None:
    async def churn() -> int:
        steps = 0
        while time.perf_counter() < end:
            await (await claim()).release()
            steps += 1
        return steps

    cpu, end = time.process_time(), time.perf_counter() + SECONDS
    show(name, 2 * sum(await asyncio.gather(*(churn() for _ in range(tasks)))), cpu)


def main() -> None:
    with own_cluster(__doc__) as directory, tenure.connect(directory, head=0) as worker:
        count("blocking", 1, lambda: worker.claim().release())
        for tasks in [1, 64]:
            asyncio.run(count_tasks(f"asyncio-{tasks}", tasks, tenure.aio.Worker(worker).claim))
        for size in [16, 256]:
            sizes = [1] * size
            count(f"many-{size}", size, lambda sizes=sizes: worker.release_many(worker.claim_many(sizes)))  # type: ignore[misc]


if __name__ == "__main__":
    main()
