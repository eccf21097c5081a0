"""A cache that evicts goes on storing once backing memory is used up."""

import random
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

    pause = 0.002

    def __init__(self, get, value=VALUE):
        super().__init__(None)
        self.get, self.value, self.fewest, self.has_failed = get, value, 0, False

    def store(self):
        time.sleep(self.pause)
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
    assert all(cache.store() for _ in range(100))
    assert sum(not cache.store() for _ in range(400)) < 5


NOT_RESERVED = pytest.mark.xfail(reason="the other host can win a race for memory", raises=AssertionError)


@pytest.mark.parametrize(
    ("managed", "stores", "most_failures"),
    [(True, 1000, 19), (False, 1000, 19), pytest.param(True, 1500, 0, marks=NOT_RESERVED)],
)
def test_takes_of_two_hosts_go_on_storing_on_two_devices(configure, managed, stores, most_failures):
    cluster = start(configure, 2, "32GiB", 128 * BLOCK)
    caches = [Writing(cluster.connect(host).reserve().take, bytes(BLOCK)) for host in (0, 1)]
    if not managed:
        cluster.managers[0].stop()

    def failed_once_settled(cache):
        cache.settle(200)
        return sum(not cache.store() for _ in range(stores))

    with ThreadPoolExecutor() as threads:
        assert sum(threads.map(failed_once_settled, caches)) <= most_failures


@pytest.mark.xfail(reason="a value can be larger than those that were evicted for it", raises=AssertionError)
def test_values_that_vary_in_size_are_all_stored(configure):
    cache, chance = Writing(start(configure, 1, "2GiB", 16 * BLOCK).connect(0).claim), random.Random(1)

    def store():
        cache.value = bytes(chance.choice([4096] * 30 + [BLOCK]))
        return cache.store()

    wait_until(lambda: not store(), timeout=60)
    assert all(store() for _ in range(2000))


@pytest.mark.xfail(reason="not traced", raises=AssertionError)
def test_a_quota_keeps_no_quick_cache_on_one_of_three_devices(configure):
    cluster = start(configure, 3, "32GiB", 128 * BLOCK)
    cluster.tenure("quota", 0, 120 * BLOCK, "--timeout", "60s")
    cluster.managers[0].stop()
    neighbour, firm = cluster.connect(1), []
    with pytest.raises(tenure.Unavailable):
        while True:
            firm.append(neighbour.claim(1))
            firm[-1].write(0, bytes(BLOCK))
    cache = Writing(cluster.connect(0).claim, bytes(BLOCK))
    cache.pause = 0
    assert sum(not cache.store() for _ in range(1000)) < 100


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


def test_a_slow_cache_that_comes_late_gets_its_share_of_the_memory(configure):
    cluster = start(configure, 1, "32GiB", 2 * BUDGET)
    first, late = (Writing(cluster.connect(host).claim) for host in (0, 1))
    first.settle()

    def has_its_share():
        for _ in range(10):
            first.store()
        late.store()
        return len(late) > BACKED * 3 // 4

    wait_until(has_its_share, timeout=40)


@pytest.mark.xfail(reason="it takes each of its blocks to be full", raises=AssertionError)
def test_small_values_fill_the_memory_that_another_host_leaves(configure):
    cluster = start(configure, 1, "32GiB", 128 * BLOCK)
    cluster.managers[0].stop()
    firm, last = cluster.connect(1).claim_many([125, 3])
    firm.write(0, bytes(firm.size))
    last.write(0, bytes(last.size))
    cache = Writing(cluster.connect(0).claim, bytes(4096))
    wait_until(lambda: not cache.store())
    last.release()
    for _ in range(1000):
        cache.store()
    assert len(cache) > 500, "over 1,500 fit"
