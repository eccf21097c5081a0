"""Times hand-over, defragmentation, start-up, commands and the bare transports: median and worst."""

import contextlib
import random
import socket
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from timing import GIB, MIB, TENURE, cell, median_seconds, own_cluster, row

import tenure

EXTENT = GIB // tenure.BLOCK_SIZE


def report(label: str, times: list[float]) -> None:
    row(label, cell(statistics.median(times)), cell(max(times)))


def hand_over(giver: tenure.Worker, taker: tenure.Worker) -> float:
    """From the call of give to the return of an accept that was waiting."""

    def accept() -> float:
        with taker.accept("kv"):
            return time.perf_counter()

    claim = giver.claim(EXTENT)
    with ThreadPoolExecutor(1) as thread:
        accepted = thread.submit(accept)
        time.sleep(0.02)
        began = time.perf_counter()
        claim.give(taker.head, "kv")
        return accepted.result() - began


def defragment(seed: int) -> float:
    """From the first refusal to the grant, on a pool 85% full with two hosts' blocks in every segment."""
    chance = random.Random(seed)
    granted = threading.Event()

    def comply(worker: tenure.Worker, claim: tenure.Claim) -> None:
        requests = worker.release_requests()
        while not granted.is_set():
            if request := requests.get(timeout=0.05):
                claim.release_blocks(request.blocks)

    with own_cluster(__doc__, size="128GiB") as directory, contextlib.ExitStack() as stack:
        claimer, *holders = (stack.enter_context(tenure.connect(directory, head)) for head in (0, 0, 1))
        blocks = claimer.pool_blocks
        first = holders[0].claim(blocks)
        first.release_blocks(range(1, blocks, 2))
        threads = stack.enter_context(ThreadPoolExecutor(2))
        stack.callback(granted.set)
        claims = [first, holders[1].claim(blocks // 2)]
        for holder, claim in zip(holders, claims, strict=True):
            claim.release_blocks(block for block in claim.blocks if chance.random() < 0.15)
            threads.submit(comply, holder, claim)
        began = time.perf_counter()
        while time.perf_counter() < began + 10:
            with contextlib.suppress(tenure.Refused), claimer.claim(EXTENT, contiguous=True):
                return time.perf_counter() - began
            time.sleep(0.005)
    raise TimeoutError("no extent after 10 s")


def command(directory: str, *words: str) -> float:
    began = time.perf_counter()
    subprocess.run([TENURE, *words, "--dir", directory], check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - began


def time_rack() -> None:
    began = time.perf_counter()
    with own_cluster(__doc__, hosts=64, size="8TiB") as directory, contextlib.ExitStack() as stack:
        workers = [stack.enter_context(tenure.connect(directory, head)) for head in range(64)]
        row("up, and a worker on each of 64 hosts", cell(time.perf_counter() - began))
        for worker in workers:
            stack.enter_context(worker.claim(55_000))
        for name in ["status", "check"]:
            report(name, [command(directory, name) for _ in range(5)])


def time_floors(size: int) -> None:
    """What a read or write cannot beat: one copy, and one loopback connection."""
    source, target = bytearray(b"x") * size, memoryview(bytearray(size))

    def copy() -> None:
        target[:] = source

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
        ThreadPoolExecutor(1) as thread,
    ):

        def send() -> None:
            received = thread.submit(receiver.recv_into, target, size, socket.MSG_WAITALL)
            sender.sendall(source)
            received.result()

        row(f"{size // MIB} MiB: copy, socket", *(cell(median_seconds(call), size) for call in [copy, send]))


def main() -> None:
    with (
        own_cluster(__doc__) as directory,
        tenure.connect(directory, 0) as giver,
        tenure.connect(directory, 1) as taker,
    ):
        report("hand-over of 1 GiB", [hand_over(giver, taker) for _ in range(31)])
    report("defragmentation", [defragment(seed) for seed in range(3)])
    time_rack()
    for size in [2 * MIB, 32 * MIB, GIB]:
        time_floors(size)


if __name__ == "__main__":
    main()
