"""Caches that evict fill a capacity that is far below the pool's size, and go on storing."""

import pytest
from test_memory_budget import Writing, with_budget

from harness import BLOCK, wait_until

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("managed", [True, False])
@pytest.mark.parametrize("devices", [1, 2, 3])
def test_a_cache_fills_every_device(configure, devices, managed):
    cluster = with_budget(configure, 1024, 200, devices).start()
    cache = Writing(cluster.connect(0).claim)
    if not managed:
        cluster.managers[0].stop()
    assert all(cache.store(256 << 10) for _ in range(200 * devices + 1000))
    assert len(cache) > 0.8 * 200 * devices


def test_takes_fill_the_capacity(configure):
    cache = Writing(with_budget(configure, 2048, 512).start().connect(0).reserve(32).take)
    assert all(cache.store() for _ in range(900))
    assert len(cache) > 400


def test_claims_leave_a_device_whose_capacity_is_held(configure):
    worker = with_budget(configure, 1024, 16, devices=2).start().connect(0)
    for claim in [worker.claim() for _ in range(32)]:
        claim.write(0, bytes(BLOCK))


def test_a_quota_keeps_no_cache_on_a_device_that_is_nearly_full(configure):
    cluster = with_budget(configure, 8192, 64, devices=2).start()
    cluster.tenure("quota", 0, "100MiB", "--timeout", "60s")
    firm = cluster.connect(1).claim(56)
    firm.write(0, bytes(firm.size))
    cache = Writing(cluster.connect(0).claim)
    assert all(cache.store() for _ in range(400))
    wait_until(lambda: cache.store() and len(cache) > 40)


def test_a_cache_goes_on_storing_while_a_device_is_away(configure):
    cluster = with_budget(configure, 8192, 64, devices=2).start()
    cache = Writing(cluster.connect(0).claim)
    assert all(cache.store() for _ in range(400))
    cluster.devices[0].kill()
    cache.spares_late = False
    for _ in range(300):
        cache.store()
    assert all(cache.store() for _ in range(500))


def test_a_host_that_listens_yields_only_what_a_cache_is_due(configure):
    cluster = with_budget(configure, 8192, 64).start()
    neighbour = cluster.connect(1)
    held, requests = [neighbour.claim(1) for _ in range(64)], neighbour.release_requests()
    cache = Writing(cluster.connect(0).claim)

    def answered_and_stored():
        if request := requests.get(0):
            del held[: request.amount]
        return cache.store()

    wait_until(lambda: all(answered_and_stored() for _ in range(400)), timeout=60)
    assert len(held) >= 30
