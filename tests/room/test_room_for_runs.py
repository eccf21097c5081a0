"""Room is made in a full pool for a contiguous claim that waits, and for an extent."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from faults import paused
from harness import wait_until

pytestmark = pytest.mark.release_only


def test_a_waiting_run_gets_room_from_a_cache_that_evicts(configure):
    cluster = configure(size="16GiB").start()
    worker, chance = cluster.connect(0), random.Random(1)
    held = [worker.claim(4, wait=True) for _ in range(2048)]

    def any_victim():
        return held.pop(chance.randrange(len(held)))

    with ThreadPoolExecutor() as threads:
        run = threads.submit(cluster.connect(1).claim, 512, contiguous=True, wait=True, timeout=60)
        while not run.done():
            with contextlib.suppress(tenure.Refused):
                held.append(worker.claim(4, evict=any_victim))
    assert run.exception() is None


def added(fabric, head, blocks):
    with contextlib.suppress(tenure.Refused):
        return fabric.add(head, "weights", blocks)
    return None


def test_an_extent_gets_room_from_its_hosts_cache(configure):
    cluster = configure().start()
    cluster.tenure("quota", 1, "128MiB")
    cache, fabric = cluster.connect(1, cache=True), tenure.Fabric(cluster.dir)
    held, requests = [cache.claim(wait=True) for _ in range(64)], cache.release_requests()

    def answered_and_added():
        if request := requests.get(0):
            del held[: request.amount]
        return added(fabric, 1, 8)

    wait_until(answered_and_added)


@contextlib.contextmanager
def evicting_caches(cluster, how, heads):
    """They fill the pool, and evict at random."""
    done = threading.Event()

    def keep_inserting(head):
        worker, chance, held = cluster.connect(head), random.Random(head), []
        insert = worker.claim if how == "claim" else worker.reserve().take
        while not done.wait(0.001):
            for _ in range(20):
                with contextlib.suppress(tenure.Refused):
                    held.append(
                        insert(4, evict=lambda: held.pop(chance.randrange(len(held))) if held else None)
                    )

    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as stack:
        stack.callback(done.set)
        inserting = threads.map(keep_inserting, heads)
        wait_until(lambda: cluster.status()["free"] < 64)
        yield
    list(inserting)


@pytest.mark.parametrize("devices", [1, 4])
@pytest.mark.parametrize("how", ["claim", "take"])
def test_each_of_several_waiting_runs_gets_its_turn(configure, how, devices):
    cluster = configure(hosts=4, size="16GiB", devices=devices).start()

    def wait_for_a_run(head, blocks):
        return cluster.connect(head).claim(blocks, contiguous=True, wait=True, timeout=60)

    with evicting_caches(cluster, how, [0, 1]), ThreadPoolExecutor() as threads:
        runs = list(threads.map(wait_for_a_run, [1, 2, 3], [100, 512, 600]))
    assert [run.blocks[-1] + 1 - run.blocks[0] for run in runs] == [100, 512, 600]


@pytest.mark.parametrize("devices", [1, 4])
@pytest.mark.parametrize("contiguous", [False, True])
def test_one_add_gets_room_from_caches_that_evict(configure, contiguous, devices):
    cluster = configure(size="16GiB", devices=devices).start()
    with evicting_caches(cluster, "claim", [0]):
        tenure.Fabric(cluster.dir).add(1, "weights", 512, contiguous=contiguous, timeout=120)
    assert len(cluster.connect(1).accept("weights").blocks) == 512


def test_a_large_pool_keeps_a_run_ready_for_when_its_cache_would_be_too_slow(configure):
    cluster = configure(size="256GiB").start()
    worker, held = cluster.connect(0), [None] * 2048

    def replace(place):
        def victim():
            claim, held[place] = held[place], None
            return claim

        with contextlib.suppress(tenure.Refused):
            held[place] = worker.claim(64, evict=victim)

    def has_left_a_segment():
        return len({block // 512 for claim in filter(None, held) for block in claim.blocks}) < 256

    def is_ready_after_a_turnover():
        for place in range(len(held)):
            replace(place)
        # The count is the same while one claim still reaches into the place.
        return 512 <= cluster.status()["free"] < 576 and has_left_a_segment()

    for place in range(len(held)):
        replace(place)
    wait_until(is_ready_after_a_turnover, timeout=60)
    with ThreadPoolExecutor() as threads:
        run = threads.submit(cluster.connect(1).claim, 512, contiguous=True, wait=True, timeout=30)
        while not run.done():
            replace(0)
    assert run.exception() is None


@pytest.mark.parametrize("fate", ["killed", "paused"])
def test_room_is_kept_for_a_run_only_while_its_worker_runs(configure, fate):
    cluster = configure(hosts=3, size="4GiB").start()
    holder, other, waiter = cluster.connect(0), cluster.connect(1), cluster.spawn_worker(2)
    held, requests = holder.claim(2048, contiguous=True), holder.release_requests()
    held.release_blocks([block for block in range(2048) if block % 512 != 0])
    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as stack:
        stack.callback(waiter.kill)
        threads.submit(waiter.execute, "worker.claim(512, contiguous=True, wait=True, timeout=100)")

        def gets_all_free_blocks():
            with contextlib.suppress(tenure.Refused):
                return other.claim(2044).release()
            return False

        assert requests.get(30).to_defragment
        wait_until(lambda: not gets_all_free_blocks())
        waiter.kill() if fate == "killed" else stack.enter_context(paused(waiter))
        wait_until(gets_all_free_blocks)


def test_a_run_that_another_device_grants_costs_a_cache_nothing(configure):
    cluster = configure(devices=2, size="512MiB").start()
    cluster.tenure("device", "drain", 1)
    cache = cluster.connect(0, cache=True)
    requests = cache.release_requests()
    held = sorted((cache.claim(wait=True, timeout=60) for _ in range(120)), key=lambda claim: claim.blocks[0])
    for claim in held[::2]:
        claim.release()
    cluster.tenure("device", "undrain", 1)
    while requests.get(timeout=4):  # the pool was short of room
        pass
    workers = [cluster.connect(head) for head in (0, 1, 1)]
    for _ in range(8):
        for worker in workers:
            worker.claim(24, contiguous=True, timeout=60).release()
        assert requests.get(timeout=0.5) is None
