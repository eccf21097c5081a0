"""Room is made only for what needs it, and a refusal says why there is none."""

import concurrent.futures
import contextlib
import time

import pytest
from test_fair_shares import Hoarder, fill

from harness import wait_until

import tenure  # isort: skip

BLOCK = bytes(2 << 20)


def asked_of(*hoarders):
    return sum(request.amount for hoarder in hoarders for request in hoarder.requests)


def test_a_draining_device_keeps_no_part_of_a_quota(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 0, "1GiB")
    cluster.tenure("device", "drain", 1, check=False)
    with Hoarder(cluster.connect(0)) as hoarder:
        wait_until(lambda: hoarder.held == 512)


def test_a_draining_device_counts_in_no_share(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("device", "drain", 1, check=False)
    with Hoarder(cluster.connect(0), answers=True) as first:
        wait_until(lambda: first.held == 1024)
        with Hoarder(cluster.connect(1)) as late:
            wait_until(lambda: min(late.held, first.held) >= 500)


def test_a_refusal_for_a_share_says_so(configure):
    cluster = configure().start()
    rich = cluster.connect(0)
    held = [rich.claim(1500), rich.claim(100)]

    def refusal():
        try:
            rich.claim(4).release()
        except tenure.Refused as refused:
            return refused
        return None

    with Hoarder(cluster.connect(1)):
        wait_until(lambda: cluster.status()["free"] == 0)
        assert held.pop().release()
        refused = wait_until(lambda: (found := refusal()) and "of its share of" in str(found) and found)
    assert refused.reason == "full"
    assert "holds 1500 blocks" in str(refused)


def test_another_hosts_cache_yields_only_down_to_its_share(configure):
    cluster = configure().start()
    cache = fill(cluster.connect(0, cache=True), answers=True)
    with Hoarder(cluster.connect(1), evicts=True, answers=True) as worker:
        wait_until(lambda: worker.held >= 1000)
        time.sleep(1)
    assert cache.held >= 1000


@pytest.mark.parametrize("wait", [False, True])
def test_a_claim_that_cannot_fit_takes_nothing_from_caches(configure, wait):
    cluster = configure(hosts=3).start()
    pinned = cluster.connect(1).claim(1000)
    cache = fill(cluster.connect(0, cache=True), answers=True)
    asker = cluster.connect(2)
    with pytest.raises(tenure.Refused):
        asker.claim(1100, wait=wait, timeout=3)
    time.sleep(0.5)
    assert asked_of(cache) <= 8
    assert pinned.release()


@pytest.mark.parametrize("devices", [1, 4])
def test_a_waiting_claim_gets_room_from_behind_its_own_hosts_small_ones(configure, devices):
    cluster = configure(devices=devices, size="8GiB").start()
    with contextlib.ExitStack() as stack:
        churners = [
            stack.enter_context(Hoarder(cluster.connect(head), evicts=True, answers=True)) for head in (0, 1)
        ]
        wait_until(lambda: all(each.reasons for each in churners))
        assert cluster.connect(0).claim(512, wait=True, timeout=30).release()


def test_a_waiting_claim_moves_on_from_a_device_whose_holder_ignores_requests(configure):
    cluster = configure(devices=2, hosts=3, size="8GiB").start()
    workers = [cluster.connect(head) for head in range(2)]
    # Each leaves 148 blocks of its device free. Whichever is asked first ignores its requests.
    holders = {worker.release_requests(): worker.claim(1900, wait=True) for worker in workers}
    ignored = None
    with concurrent.futures.ThreadPoolExecutor() as threads:
        waiter = threads.submit(cluster.connect(2).claim, 200, wait=True, timeout=30)
        while not waiter.done():
            for requests, claim in holders.items():
                if (request := requests.get(0.01)) and request.blocks:
                    assert request.claims == [claim.id]
                    ignored = ignored or claim
                    if claim is not ignored:
                        claim.release_blocks(request.blocks)
    assert waiter.result().blocks[0] // 2048 != ignored.blocks[0] // 2048


def test_a_cache_yields_its_hosts_quota_to_a_hand_over(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("quota", 1, "1GiB")
    cache = fill(cluster.connect(1, cache=True), 512, answers=True)
    claim = cluster.connect(0).claim(300)  # more than either device's part

    def give():
        with contextlib.suppress(tenure.Refused):
            claim.give(1, "tag")
            return True
        return False

    wait_until(give)
    assert cluster.connect(1).accept("tag").release()
    assert cache.requests[0].shortage


def with_budgets(configure, devices):
    cluster = configure(devices=devices)
    for device in range(devices):
        cluster.set_config("device", device, memory_budget="32MiB")
    return cluster.overcommit().start()


def test_backing_memory_limits_no_share_while_no_write_lacks_any(configure):
    cluster = with_budgets(configure, 1)
    kept = cluster.connect(0).claim(16)
    for block in range(16):
        kept.write(block * len(BLOCK), BLOCK)
    unwritten = cluster.connect(0).claim(1024)
    with (
        Hoarder(cluster.connect(0), answers=True) as first,
        Hoarder(cluster.connect(1), answers=True) as other,
    ):
        wait_until(lambda: first.reasons and other.reasons and other.held >= 1000)
        unwritten.release()
        wait_until(lambda: first.held >= 950)


@pytest.mark.parametrize("quota", ["none", "2GiB"])
def test_a_raised_quota_counts_at_once_for_workers_that_shared_the_old_one(configure, quota):
    cluster = configure().start()
    cluster.tenure("quota", 0, "1GiB")
    first = fill(cluster.connect(0), answers=True)
    with Hoarder(cluster.connect(0), answers=True) as second:
        wait_until(lambda: second.held >= 250)
    cluster.tenure("quota", 0, quota)
    assert first.worker.claim(100).release()


def test_a_run_that_finds_no_place_limits_no_other_claim(configure):
    cluster = configure().start()
    asker, other = cluster.connect(0), cluster.connect(1)
    held = asker.claim_many([1] * 2048)
    asker.release_many([claim for claim in held if claim.blocks[0] % 2])
    end = time.monotonic() + 1
    while time.monotonic() < end:
        with pytest.raises(tenure.Refused):
            asker.claim(512, contiguous=True)
        assert other.claim(1000).release()
