"""A cache that evicts goes on storing once backing memory is used up."""

import time

import pytest

import tenure
from evicting import Evicting
from harness import wait_until

pytestmark = pytest.mark.release_only

VALUE = bytes(256 << 10)
BACKED = 200  # values, on each device


def start(configure, devices, size):
    cluster = configure(devices=devices, size=size)
    for device in range(devices):
        cluster.set_config("device", device, memory_budget=BACKED * len(VALUE))
    return cluster.start()


class Writing(Evicting):
    """It drops a claim whose write fails."""

    def __init__(self, get):
        super().__init__(None)
        self.get, self.fewest, self.has_failed = get, 0, False

    def store(self):
        time.sleep(0.002)
        try:
            claim = self.get(1, evict=self.oldest)
            self.fewest = min(self.fewest, len(self))
            claim.write(0, VALUE)
        except (tenure.Refused, tenure.Unavailable):
            self.has_failed = True
            return False
        self.append(claim)
        return True

    def settle(self):
        """Until it has met the budget, and then stored twice as much as a device backs with no failure."""
        wait_until(lambda: all(self.store() for _ in range(2 * BACKED)) and self.has_failed, timeout=60)


@pytest.mark.parametrize("devices", [1, 2, 3])
def test_a_cache_that_drops_failed_writes_goes_on_storing(configure, devices):
    cache = Writing(start(configure, devices, f"{2 * devices}GiB").connect(0).claim)
    cache.settle()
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
