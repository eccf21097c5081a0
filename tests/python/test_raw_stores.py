"""A raw store reaches only its own worker's claims, and a sibling uses a permit."""

import concurrent.futures
import contextlib
import json
import threading

import pytest

import tenure
from harness import BLOCK, wait_until


@pytest.mark.parametrize("by_sibling", [False, True])
def test_a_take_reads_no_earlier_raw_store(one_cluster, by_sibling):
    worker = one_cluster.connect(0)
    storer = one_cluster.connect(0) if by_sibling else worker
    reserve = worker.reserve(8)
    wait_until(lambda: reserve.block_count)
    for block in range(worker.pool_blocks):
        with pytest.raises(tenure.NotOwner):
            storer.store(block * BLOCK, b"late")
    assert reserve.take().read(0, 4) == bytes(4)


def test_takes_are_blank_while_stores_chase_each_victim(configure):
    cluster = configure(hosts=1, size="32MiB").start()
    worker, over, stamps = cluster.connect(0), threading.Event(), {}
    reserve, held = worker.reserve(4), []

    def chase():
        while not over.is_set():
            for block in range(worker.pool_blocks):
                stamp = stamps.get(block, 0) + 1
                with contextlib.suppress(tenure.NotOwner):
                    worker.store(block * BLOCK, stamp.to_bytes(8, "little"))
                stamps[block] = stamp

    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        chasing = thread.submit(chase)
        try:
            for _ in range(500):
                ended = dict(stamps)
                held.append(claim := reserve.take(evict=lambda: held.pop(0) if held else None))
                seen = int.from_bytes(claim.read(0, 8), "little")
                assert seen == 0 or seen > ended.get(claim.blocks[0], 0), "that store ended before the take"
        finally:
            over.set()
        chasing.result()
    cluster.audit()


def test_the_device_logs_each_store_that_misses_its_workers_claims(configure):
    cluster = configure(hosts=1, size="32MiB").start()
    worker, sibling = cluster.connect(0), cluster.connect(0)
    own, others, reserve = worker.claim(1), sibling.claim(1), worker.reserve(4)
    worker.claim(1).give(0, "offered")
    wait_until(lambda: reserve.block_count)
    others.write(0, b"kept")
    for block in range(worker.pool_blocks):
        with contextlib.nullcontext() if block in own.blocks else pytest.raises(tenure.NotOwner):
            worker.store(block * BLOCK, b"mine")
    assert (own.read(0, 4), worker.load(others.blocks[0] * BLOCK, 4)) == (b"mine", b"kept")

    def rejected():
        lines = cluster.tenure("log", "--rejected", "--json").stdout.splitlines()
        return [json.loads(line)["op"] for line in lines].count("store")

    wait_until(lambda: rejected() == worker.pool_blocks - 1)
    cluster.audit()
