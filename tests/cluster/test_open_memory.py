"""Open bugs at the memory budget. Each test asks for the right behaviour, and so fails."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from evicting import Evicting
from harness import BLOCK

pytestmark = pytest.mark.release_only


def with_budgets(configure, devices, blocks):
    cluster = configure(devices=devices, size="32GiB")
    for device in range(devices):
        cluster.set_config("device", device, memory_budget=blocks * BLOCK)
    return cluster.start()


def failed_stores(cache, get, tries):
    """Each writes a whole block, and drops its claim if that fails."""
    failed = 0
    for _ in range(tries):
        time.sleep(0.005)
        try:
            claim = get(1, evict=cache.oldest)
            claim.write(0, bytes(BLOCK))
            cache.append(claim)
        except (tenure.Refused, tenure.Unavailable):
            failed += 1
        claim = None
    return failed


@pytest.mark.xfail(reason="a device that grants the claim has no part moved off it", raises=AssertionError)
def test_a_quota_keeps_no_cache_on_a_device_with_no_memory(configure):
    cluster = with_budgets(configure, 2, 64)
    cluster.tenure("quota", 0, "100MiB", "--timeout", "60s")
    firm = cluster.connect(1).claim(56)
    for block in range(56):
        firm.write(block * BLOCK, bytes(BLOCK))
    cache = Evicting(cluster.connect(0))
    failed_stores(cache, cache.worker.claim, 400)
    assert failed_stores(cache, cache.worker.claim, 100) == 0


@pytest.mark.xfail(reason="victims on a silent device count as room", raises=AssertionError)
def test_a_cache_at_the_memory_budget_goes_on_storing_while_a_device_is_away(configure):
    cluster = with_budgets(configure, 2, 64)
    cache = Evicting(cluster.connect(0))
    failed_stores(cache, cache.worker.claim, 500)
    cluster.devices[0].kill()
    failed_stores(cache, cache.worker.claim, 300)
    assert failed_stores(cache, cache.worker.claim, 100) == 0


@pytest.mark.xfail(reason="not traced", raises=AssertionError)
def test_takes_of_two_hosts_go_on_storing_at_the_budgets_of_two_devices(configure):
    cluster = with_budgets(configure, 2, 128)

    def failed_once_settled(worker):
        cache, take = Evicting(worker), worker.reserve().take
        failed_stores(cache, take, 600)
        return failed_stores(cache, take, 1500)

    with ThreadPoolExecutor() as threads:
        assert sum(threads.map(failed_once_settled, [cluster.connect(0), cluster.connect(1)])) == 0
