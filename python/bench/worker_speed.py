"""Times one Python thread's claims, reads and writes. Prints medians, as Markdown tables."""

import asyncio
import time

from timing import GIB, KIB, MIB, cell, median_seconds, own_cluster, row

import tenure
import tenure.aio

SIZES = {"64 B": 64, "4 KiB": 4 * KIB, "64 KiB": 64 * KIB, "2 MiB": 2 * MIB, "32 MiB": 32 * MIB, "1 GiB": GIB}


def time_claims(worker: tenure.Worker, blocks: int) -> None:
    row(blocks, cell(median_seconds(lambda: worker.claim(blocks).release())))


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


async def time_tasks(worker: tenure.aio.Worker, tasks: int) -> None:
    async def churn() -> None:
        for _ in range(4096 // tasks):
            await (await worker.claim()).release()

    began = time.perf_counter()
    await asyncio.gather(*(churn() for _ in range(tasks)))
    row(tasks, cell((time.perf_counter() - began) / 4096))


def main() -> None:
    with own_cluster(__doc__) as directory, tenure.connect(directory, head=0) as worker:
        row("blocks", "claim and release")
        for blocks in [1, 8, 400, 11_280]:
            time_claims(worker, blocks)
        row("asyncio tasks", "claim and release, mean")
        for tasks in [1, 64]:
            asyncio.run(time_tasks(tenure.aio.Worker(worker), tasks))
        row("size", "claim, write, release", "write again", "read_into", "read")
        for label, size in SIZES.items():
            time_accesses(worker, label, size)


if __name__ == "__main__":
    main()
