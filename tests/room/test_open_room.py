"""Open bugs in how a full pool is shared. Each test asks for the right behaviour, and so fails."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import wait_until

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="only listeners are asked to clear a run", raises=AssertionError)
def test_a_waiting_run_gets_room_from_a_cache_that_evicts(configure):
    cluster = configure(size="16GiB").start()
    worker, chance = cluster.connect(0), random.Random(1)
    held = [worker.claim(4, wait=True) for _ in range(2048)]

    def any_victim():
        return held.pop(chance.randrange(len(held)))

    with ThreadPoolExecutor() as threads:
        run = threads.submit(cluster.connect(1).claim, 512, contiguous=True, wait=True, timeout=10)
        while not run.done():
            with contextlib.suppress(tenure.Refused):
                held.append(worker.claim(4, evict=any_victim))
    assert run.exception() is None


def added(fabric, head, blocks):
    with contextlib.suppress(tenure.Refused):
        return fabric.add(head, "weights", blocks)
    return None


@pytest.mark.xfail(reason="an add tells no manager that it lacks room", raises=AssertionError)
def test_an_extent_gets_room_from_its_hosts_cache(configure):
    cluster = configure().start()
    cluster.tenure("quota", 1, "128MiB")
    cache, fabric = cluster.connect(1, cache=True), tenure.Fabric(cluster.dir)
    held, requests = [cache.claim(wait=True) for _ in range(64)], cache.release_requests()

    def answered_and_added():
        if request := requests.get(0):
            del held[: request.amount]
        return added(fabric, 1, 8)

    wait_until(answered_and_added, timeout=5)


@pytest.mark.xfail(reason="only the managers' key can move a quota's parts", raises=AssertionError)
def test_with_no_manager_a_claim_that_fits_the_quota_is_granted(configure):
    cluster = configure(devices=4, size="16GiB").start()
    cluster.tenure("quota", 0, "1GiB")
    cluster.managers[0].stop()
    assert isinstance(cluster.connect(0).claim_many([200])[0], tenure.Claim)
