"""A host can claim what is left of its quota, wherever the room is."""

import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from evicting import Evicting
from faults import paused
from harness import BLOCK, wait_until
from releases import PREVIOUS, build
from unrefused import Stalls, Unrefused

import tenure  # isort: skip


def granted(worker, blocks, **how):
    with contextlib.suppress(tenure.Refused):
        return worker.claim(blocks, **how)
    return None


def test_a_larger_claim_that_is_refused_hides_no_smaller_one(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 0, "1GiB")
    worker = cluster.connect(0)
    wait_until(lambda: granted(worker, 800) or granted(worker, 400))


def test_a_quota_moves_to_the_device_that_has_the_run(configure):
    cluster = configure(devices=3, size="12GiB").start()
    other = cluster.connect(1)
    _full, scattered, with_run = sorted((other.claim(2048) for _ in range(3)), key=lambda each: each.blocks)
    scattered.release_blocks(sorted(scattered.blocks)[::2])
    with_run.release_blocks(sorted(with_run.blocks)[:600])
    cluster.tenure("quota", 0, "1GiB")
    worker = cluster.connect(0)
    wait_until(lambda: granted(worker, 400, contiguous=True))


def test_a_move_leaves_the_other_devices_what_the_claim_does_not_need(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 0, "1GiB")
    worker = cluster.connect(0)
    with wait_until(lambda: granted(worker, 300)) as claim:
        device = claim.blocks[0] // 1024
    cluster.devices[device].kill()
    wait_until(lambda: granted(worker, 1))


def test_a_hand_over_that_could_never_fit_moves_no_quota(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 1, "1GiB")
    large, receiver, rounds = cluster.connect(0).claim(1024), cluster.connect(1), []

    def retry():
        with pytest.raises(tenure.Refused):
            large.give(1, "weights")
        rounds.append(receiver.claim(4).release())
        return len(rounds) == 100

    wait_until(retry)


def test_a_reserve_has_its_hosts_quota_moved(configure):
    cluster = configure(devices=4).start()
    cluster.tenure("quota", 0, "512MiB")
    other = cluster.connect(1)
    _firm = [other.claim(512) for _ in range(3)]
    reserve, held = cluster.connect(0).reserve(), []

    def has_grown():
        if claim := reserve.try_take(evict=lambda: held.pop(0) if held else None):
            held.append(claim)
        return len(held) > 128

    wait_until(has_grown)


QUOTA = 512


@pytest.fixture
def under_quota(configure):
    """One host, on three devices that each have room for its whole quota."""
    cluster = configure(hosts=1, size="6GiB", devices=3).start()
    cluster.tenure("quota", 0, "1GiB", "--timeout", "60s")
    return cluster


def sizes_within_quota(held, count=0, seconds=0):
    """Mixed sizes, at least so many and for so long. Before each, it releases from `held` until that fits."""
    chance, end, turns = random.Random(1), time.monotonic() + seconds, itertools.count()
    while next(turns) < count or time.monotonic() < end:
        blocks = chance.choice([1, 1, 5, 20, 100, 300, 500])
        while sum(claim.size for claim in held) // BLOCK + blocks > QUOTA:
            held.pop(chance.randrange(len(held))).release()
        yield blocks


@pytest.mark.release_only
def test_no_take_within_the_quota_is_refused(under_quota):
    with Stalls(under_quota) as stalls:
        take, held = Unrefused(stalls, reserved=True), []
        for blocks in sizes_within_quota(held, count=5000, seconds=10):
            held.append(take(blocks))


@pytest.mark.release_only
def test_few_claims_within_the_quota_wait_for_it_to_move(under_quota):
    with Stalls(under_quota) as stalls:
        claim, held, calls = Unrefused(stalls), [], []
        for blocks in sizes_within_quota(held, 20_000):
            began = time.monotonic()
            held.append(claim(blocks))
            calls.append((began, time.monotonic()))
        slow = [(began, ended) for began, ended in calls if ended - began > 0.04]
        assert sum(ended - began - stalls.between(began, ended) > 0.04 for began, ended in slow) < 50


@pytest.mark.release_only
def test_on_devices_of_the_previous_release_a_cache_within_its_quota_renews(configure):
    cluster = configure(hosts=1, size="6GiB", devices=3)
    for device in cluster.devices:
        device.argv[0] = build(PREVIOUS) / "bin" / "tenure"
    worker = cluster.start().connect(0)
    cache = Evicting(worker, [worker.claim(512)])
    cluster.tenure("quota", 0, "1GiB", "--timeout", "60s")
    for _ in range(50):
        blocks = cache[0].blocks
        cache.put(512)
        assert [claim.blocks for claim in cache] == [blocks]
        time.sleep(0.1)


@pytest.mark.parametrize("managed", [True, False])
def test_an_extent_that_fits_the_quota_is_added(configure, managed):
    cluster = configure(devices=4, size="16GiB").start()
    cluster.tenure("quota", 1, "1GiB", "--timeout", "60s")
    if not managed:
        for manager in cluster.managers:
            manager.stop()
    fabric = tenure.Fabric(cluster.dir)
    fabric.add(1, "first", 200)
    fabric.add(1, "second", 312)
    with pytest.raises(tenure.Refused, match="quota"):
        fabric.add(1, "third", 1)
    assert cluster.status()["offered"] == QUOTA


@pytest.mark.release_only
def test_workers_of_one_host_are_not_refused_its_quota_on_many_devices(configure):
    cluster = configure(hosts=1, size="10GiB", devices=5).start()
    cluster.tenure("quota", 0, "3GiB", "--timeout", "60s")

    def keep_to_a_third(claim):
        held = []
        for blocks in sizes_within_quota(held, seconds=10):
            held.append(claim(blocks))

    with Stalls(cluster) as stalls, ThreadPoolExecutor() as threads:
        list(threads.map(keep_to_a_third, [Unrefused(stalls, excuses=3) for _ in range(3)]))


@pytest.mark.release_only
@pytest.mark.parametrize("silent", [False, True])
def test_a_cache_keeps_its_part_of_a_quota_while_its_sibling_lies_on_a_draining_device(configure, silent):
    cluster = configure(size="4GiB", devices=2).start()
    cluster.tenure("quota", 0, "1200MiB")
    sibling = Evicting(cluster.connect(0))
    staying = sibling.worker.claim(300, wait=True)
    draining = staying.blocks[0] // 1024
    cluster.tenure("device", "drain", draining, "--wait", "0s", check=False)
    worker = cluster.connect(0)
    cache = Evicting(worker, [worker.claim(4, wait=True) for _ in range(70)])

    def insert_for(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            sibling.put(4)
            cache.put(4)
            assert cache.blocks() >= 200, "its part is 300"
            time.sleep(0.002)

    insert_for(2 if silent else 60)
    if silent:
        with paused(cluster.devices[draining]):
            insert_for(2)


@pytest.mark.release_only
def test_a_small_run_does_not_end_all_of_a_caches_claims_on_a_draining_device(configure):
    cluster = configure(size="4GiB", devices=2).start()
    cluster.tenure("quota", 0, "1200MiB")
    worker = cluster.connect(0)
    cache = Evicting(worker, sorted((worker.claim(4, wait=True) for _ in range(150)), key=lambda c: c.blocks))
    cluster.tenure("device", "drain", 0, "--wait", "0s", check=False)
    for _ in range(12):
        before = cache.blocks()
        cache.append(worker.claim(30, contiguous=True, wait=True, evict=cache.oldest))
        assert before + 30 - cache.blocks() < 100
