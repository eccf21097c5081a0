"""Inserts in a full pool, beside rivals and beside their own worker's other claims."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from evicting import Evicting
from harness import BLOCK, wait_until

pytestmark = pytest.mark.release_only

HUNGRY = """
import time
held = []
while True:
    try:
        held.append(worker.claim(1))
    except tenure.Error:
        time.sleep(0.002)
"""


def fill_with_a_rival(cluster):
    cluster.spawn_worker(1).begin(HUNGRY)
    wait_until(lambda: cluster.status()["free"] == 0)


def test_a_large_insert_is_granted_beside_small_ones(configure):
    cluster = configure(size="2GiB").start()
    worker = cluster.connect(0)
    cache = Evicting(worker, [worker.claim(1, wait=True) for _ in range(512)])
    fill_with_a_rival(cluster)
    victims = 0

    def spill():
        nonlocal victims
        time.sleep(0.003)  # as if it wrote the victim to a disk
        victims += 1
        return cache.oldest()

    with ThreadPoolExecutor() as threads:
        large = threads.submit(worker.claim, 100, evict=spill, timeout=5)
        while not large.done():
            cache.put(1)
            time.sleep(0.001)
    assert large.exception() is None, f"after {victims} victims, with {len(cache)} left"


def test_with_no_manager_an_evicting_cache_keeps_its_size_beside_a_hungry_rival(configure):
    cluster = configure(size="1GiB").start()
    cluster.managers[0].stop()
    worker = cluster.connect(0)
    cache = Evicting(worker, [worker.claim(8) for _ in range(16)])
    fill_with_a_rival(cluster)
    sizes, end = random.Random(1), time.monotonic() + 15
    while cache.blocks() >= 64 and time.monotonic() < end:
        cache.put(sizes.randint(1, 8))
        time.sleep(0.02)
    assert cache.blocks() >= 64, "it began with 128 blocks, which is half of its share"


def test_a_waiting_insert_evicts_once_that_would_make_room(configure):
    cluster = configure(size="2GiB").start()
    worker, theirs = cluster.connect(0), cluster.connect(1).claim(624)
    cache = Evicting(worker, [worker.claim(1, wait=True) for _ in range(400)])
    with ThreadPoolExecutor() as threads:
        large = threads.submit(worker.claim, 500, wait=True, evict=cache.oldest, timeout=5)
        time.sleep(1)
        theirs.release_blocks(theirs.blocks[:300])
    assert large.exception() is None, f"with 300 blocks free and {len(cache)} left to evict"


def test_runs_of_mixed_sizes_are_inserted_from_four_threads(configure):
    worker = configure().start().connect(0)
    cache = Evicting(worker, [worker.claim(8, contiguous=True) for _ in range(256)])

    def insert(seed):
        sizes = random.Random(seed)
        for _ in range(10000):
            cache.append(worker.claim(sizes.choice([2, 8, 30]), contiguous=True, evict=cache.oldest))

    with ThreadPoolExecutor() as threads:
        assert list(threads.map(insert, range(4))) == [None] * 4


@pytest.mark.parametrize("how", ["claim", "take"])
def test_a_cache_pays_a_debt_once_however_many_threads_insert(configure, how):
    cluster = configure(size="8GiB").start()
    cluster.tenure("quota", 0, 4000 * BLOCK)
    worker = cluster.connect(0)
    cache = Evicting(worker, [worker.claim(4) for _ in range(1000)])
    # A reserve of no given size, with the victims for its next refill, may take a quarter of the quota.
    insert = worker.claim if how == "claim" else worker.reserve(64).take
    sizes, done = [], threading.Event()

    def spill():
        time.sleep(0.0002)
        return cache.oldest()

    def keep_inserting():
        while not done.wait(0.001):
            with contextlib.suppress(tenure.Refused):
                cache.append(insert(4, evict=spill))
            sizes.append(4 * len(cache))

    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as stack:
        stack.callback(done.set)
        inserting = [threads.submit(keep_inserting) for _ in range(4)]
        wait_until(lambda: len(sizes) > 1000)
        cluster.tenure("quota", 0, 2600 * BLOCK)
        wait_until(lambda: sizes[-1] <= 2600)
        sizes_then = len(sizes)
        wait_until(lambda: len(sizes) > sizes_then + 1000)
    assert [each.result() for each in inserting] == [None] * 4
    assert min(sizes) > 2000


def test_inserts_evict_next_to_nothing_while_others_alone_exceed_a_lowered_capacity(configure):
    cluster = configure(size="128MiB").overcommit(False).start()
    holder, worker = cluster.connect(0), cluster.connect(1)
    firm = holder.claim(64, contiguous=True)
    firm.release_blocks(range(8, 64))
    firm.write(0, b"x" * 8 * BLOCK)
    cache = Evicting(worker, [worker.claim(1, wait=True) for _ in range(20)])
    for claim in cache:
        claim.write(0, b"x" * BLOCK)
    cluster.set_config("device", 0, memory_budget=4 * BLOCK)
    wait_until(lambda: worker.pool_blocks == 4 and cluster.status()["free"] == 0)
    cluster.managers[0].kill()  # or a share would soon stop it
    for _ in range(10):
        cache.put(1)
    assert len(cache) >= 19
