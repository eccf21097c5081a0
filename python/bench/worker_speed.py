"""Times Python's takes, claims, reads and writes. Prints medians, as Markdown tables."""

import asyncio
import statistics
import threading
import time
from collections.abc import Awaitable, Callable

from timing import GIB, KIB, MIB, cell, median_seconds, own_cluster, row

import tenure
import tenure.aio

SIZES = {"64 B": 64, "4 KiB": 4 * KIB, "64 KiB": 64 * KIB, "2 MiB": 2 * MIB, "32 MiB": 32 * MIB, "1 GiB": GIB}
CALLS = 200_000
PAGES = 32


def nanoseconds_each(call: Callable[[], object], threads: int) -> float:
    def repeat() -> None:
        for _ in range(CALLS // threads):
            call()

    def together() -> None:
        running = [threading.Thread(target=repeat) for _ in range(threads)]
        for thread in running:
            thread.start()
        for thread in running:
            thread.join()

    return median_seconds(together, budget=0.2) / CALLS * 1e9


def median_awaited(call: Callable[[], Awaitable[object]], tasks: int, each: int) -> float:
    async def repeat() -> None:
        for _ in range(each):
            await call()

    async def together() -> float:
        began = time.perf_counter()
        await asyncio.gather(*(repeat() for _ in range(tasks)))
        return (time.perf_counter() - began) / tasks / each

    return statistics.median(asyncio.run(together()) for _ in range(3))


def time_takes(worker: tenure.Worker) -> None:
    row("a take and its drop", "ns", "times a built-in call that makes an object")
    with worker.reserve() as reserve:
        for threads in 1, 4:
            limit, took = nanoseconds_each([].__iter__, threads), nanoseconds_each(reserve.take, threads)
            row(f"{threads} threads", f"{took:.0f}", f"{took / limit:.1f}")
        row("asyncio", f"{median_awaited(tenure.aio.Reserve(reserve).take, 1, CALLS) * 1e9:.0f}", "")


def time_claims(worker: tenure.Worker) -> None:
    def single(blocks: int) -> None:
        row(f"{blocks} blocks", cell(median_seconds(lambda: worker.claim(blocks).release())))

    def batch(count: int) -> None:
        took = median_seconds(lambda: worker.release_many(worker.claim_many([1] * count)))
        row(f"{count} claims at once", cell(took))

    async def awaited() -> None:
        await (await tenure.aio.Worker(worker).claim()).release()

    row("claim and release", "takes")
    for blocks in 1, 8, 400, 11_280:
        single(blocks)
    for count in 16, 256:
        batch(count)
    for tasks in 1, 64:
        row(f"each of {tasks} asyncio tasks'", cell(median_awaited(awaited, tasks, 4096 // tasks)))


def time_pages(worker: tenure.Worker, label: str) -> None:
    items = [(worker.claim(), 0, bytearray(b"x") * SIZES[label]) for _ in range(PAGES)]

    def one_by_one() -> None:
        for claim, offset, page in items:
            claim.write(offset, page)

    calls = [one_by_one, lambda: worker.write_many(items), lambda: worker.read_many(items)]
    row(label, *(cell(median_seconds(call), PAGES * SIZES[label]) for call in calls))


def time_gathered(worker: tenure.Worker) -> None:
    page = bytes(tenure.BLOCK_SIZE)
    claims = [tenure.aio.Claim(worker.claim()) for _ in range(128)]

    async def share_held() -> float:
        began = time.perf_counter()
        writes = asyncio.gather(*(claim.write(0, page) for claim in claims))
        await asyncio.sleep(0)  # until every write has begun
        held = time.perf_counter() - began
        await writes
        return held / (time.perf_counter() - began)

    row("gathered writes", "hold their event loop for")
    row(f"{len(claims)} of 2 MiB", f"{statistics.median(asyncio.run(share_held()) for _ in range(7)):.0%}")


def time_accesses(worker: tenure.Worker, label: str, size: int) -> None:
    buffer = bytearray(b"x") * size
    blocks = -(-size // tenure.BLOCK_SIZE)

    def first_write() -> None:
        with worker.claim(blocks) as fresh:
            fresh.write(0, buffer)

    with worker.claim(blocks) as claim:
        calls = [
            first_write,
            lambda: claim.write(0, buffer),
            lambda: claim.read_into(0, buffer),
            lambda: claim.read(0, size),
        ]
        row(label, *(cell(median_seconds(call), size) for call in calls))


def main() -> None:
    with own_cluster(__doc__, size="1TiB") as directory, tenure.connect(directory, head=0) as worker:
        time_takes(worker)
        time_claims(worker)
        row(f"{PAGES} pages of", "a write for each", "write_many", "read_many")
        for label in "64 B", "4 KiB", "64 KiB", "2 MiB":
            time_pages(worker, label)
        time_gathered(worker)
        row("size", "claim, write, release", "write again", "read_into", "read")
        for label, size in SIZES.items():
            time_accesses(worker, label, size)


if __name__ == "__main__":
    main()
