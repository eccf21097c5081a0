"""A cache that evicts goes on storing once backing memory is used up."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from evicting import Evicting
from harness import BLOCK, wait_until

pytestmark = pytest.mark.release_only

VALUE = bytes(256 << 10)
BACKED = 200  # values, on each device
BUDGET = BACKED * len(VALUE)


def start(configure, devices, size, budget=BUDGET):
    cluster = configure(devices=devices, size=size)
    for device in range(devices):
        cluster.set_config("device", device, memory_budget=budget)
    return cluster.start()


class Writing(Evicting):
    """It drops a claim whose write fails."""

    def __init__(self, get, value=VALUE):
        super().__init__(None)
        self.get, self.value, self.fewest, self.has_failed = get, value, 0, False

    def store(self):
        time.sleep(0.002)
        try:
            claim = self.get(1, evict=self.oldest)
            self.fewest = min(self.fewest, len(self))
            claim.write(0, self.value)
        except (tenure.Refused, tenure.Unavailable):
            self.has_failed = True
            return False
        self.append(claim)
        return True

    def settle(self, stores=2 * BACKED):
        """Until it has met the budget, and then made that many stores with no failure."""
        wait_until(lambda: all(self.store() for _ in range(stores)) and self.has_failed, timeout=60)


@pytest.mark.parametrize("managed", [True, False])
@pytest.mark.parametrize("devices", [1, 2, 3])
def test_a_cache_that_drops_failed_writes_goes_on_storing(configure, devices, managed):
    cluster = start(configure, devices, f"{2 * devices}GiB")
    cache = Writing(cluster.connect(0).claim)
    if not managed:
        cluster.managers[0].stop()
    cache.settle()
    # A share can come and go, and writes then fail in bursts.
    assert sum(not cache.store() for _ in range(1000)) < 20
    assert len(cache) > 0.8 * devices * BACKED


def test_another_hosts_unwritten_claim_costs_a_cache_nothing(configure):
    cluster = start(configure, 1, "128GiB")
    cache = Writing(cluster.connect(0).reserve().take)
    cache.settle()
    cache.fewest = len(cache)
    with cluster.connect(1).claim(8192):
        cache.settle()
    cache.settle()
    assert cache.fewest > BACKED // 2


def test_a_cache_that_seldom_inserts_goes_on_storing(configure):
    cache = Writing(start(configure, 1, "2GiB").connect(0).claim)
    while cache.store():
        pass
    for _ in range(2):
        time.sleep(2.2)  # longer than the managers remember a failed write
        assert cache.store()


def test_a_quota_keeps_no_cache_on_a_device_with_no_memory(configure):
    cluster = start(configure, 2, "32GiB", 64 * BLOCK)
    cluster.tenure("quota", 0, "100MiB", "--timeout", "60s")
    firm = cluster.connect(1).claim(56)
    firm.write(0, bytes(firm.size))
    Writing(cluster.connect(0).claim, bytes(BLOCK)).settle(200)


def test_a_cache_goes_on_storing_while_a_device_is_away(configure):
    cluster = start(configure, 2, "32GiB", 64 * BLOCK)
    cache = Writing(cluster.connect(0).claim, bytes(BLOCK))
    cache.settle(200)
    cluster.devices[0].kill()
    for _ in range(300):
        cache.store()
    assert sum(not cache.store() for _ in range(500)) < 5


@pytest.mark.parametrize("managed", [True, False])
def test_takes_of_two_hosts_go_on_storing_on_two_devices(configure, managed):
    cluster = start(configure, 2, "32GiB", 128 * BLOCK)
    caches = [Writing(cluster.connect(host).reserve().take, bytes(BLOCK)) for host in (0, 1)]
    if not managed:
        cluster.managers[0].stop()

    def failed_once_settled(cache):
        cache.settle(200)
        return sum(not cache.store() for _ in range(1000))

    with ThreadPoolExecutor() as threads:
        # Nothing reserves memory, so the other host can win a race for it.
        assert sum(threads.map(failed_once_settled, caches)) < 20


def test_a_cache_goes_on_storing_beside_a_host_whose_blocks_are_hardly_written(configure):
    cluster = start(configure, 1, "32GiB", 64 * BLOCK)
    neighbour = cluster.connect(1)
    held, requests = [neighbour.claim(1) for _ in range(3000)], neighbour.release_requests()
    for index in range(len(held)):
        held[index].write(0, b"page")
    cache = Writing(cluster.connect(0).claim, bytes(BLOCK))

    def answered_and_stored():
        if request := requests.get(0):
            del held[: request.amount]
        return cache.store()

    wait_until(lambda: all(answered_and_stored() for _ in range(400)), timeout=60)
    assert len(held) > 1500
