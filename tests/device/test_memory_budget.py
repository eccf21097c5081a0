"""A device grants only blocks that its memory can back, unless it is overcommitted."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from evicting import Evicting
from harness import BLOCK, wait_until

pytestmark = pytest.mark.release_only


def with_budget(configure, blocks, backed, devices=1):
    """Both counts are for each device."""
    cluster = configure(devices=devices, size=devices * blocks * BLOCK)
    for device in range(devices):
        cluster.set_config("device", device, memory_budget=backed * BLOCK)
    cluster.overcommit(False)
    return cluster


class Writing(Evicting):
    """A claim may be refused, but no write may fail."""

    def __init__(self, get, pause=0.002):
        super().__init__(None)
        self.get, self.pause = get, pause

    def store(self, size=BLOCK):
        time.sleep(self.pause)
        try:
            self.append(self.get(1, evict=self.oldest))
        except tenure.Refused:
            return False
        self[-1].write(0, bytes(size))
        return True


def test_a_device_grants_only_the_first_blocks_and_follows_its_budget(configure):
    cluster = with_budget(configure, 4096, 33).start()
    worker = cluster.connect(0)
    claim = worker.claim(33, contiguous=True)
    claim.write(0, bytes(claim.size))
    with pytest.raises(tenure.Refused):
        worker.claim(1)
    assert (cluster.status()["total"], cluster.status()["free"]) == (33, 0)
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace(str(33 * BLOCK), str(600 * BLOCK)))
    assert worker.claim(567, contiguous=True, wait=True, timeout=30).size == 567 * BLOCK


@pytest.mark.parametrize("written", [0, 20])
def test_blocks_beyond_the_capacity_stay_and_count_for_what_they_have_written(configure, written):
    cluster = with_budget(configure, 4096, 32)
    cluster.overcommit()
    worker = cluster.start().connect(0)
    tenure.Fabric(cluster.dir).add(0, "old", ranges=[range(1000, 1200)])
    old = worker.accept("old")
    for block in range(written):
        old.write(block * BLOCK, b"x" * BLOCK)
    cluster.overcommit(False)
    wait_until(lambda: cluster.status()["free"] == 32 - written)
    claim = worker.claim(32 - written, wait=True)
    claim.write(0, bytes(claim.size))
    with pytest.raises(tenure.Refused):
        worker.claim(1)
    assert old.read(0, 1) == (b"x" if written else b"\0")


def test_an_overcommitted_device_fails_a_write_until_a_block_is_released(configure):
    cluster = with_budget(configure, 64, 4)
    cluster.overcommit()
    first, second = cluster.start().connect(0).claim_many([4, 1])
    first.write(0, bytes(first.size))
    with pytest.raises(tenure.Unavailable) as failure:
        second.write(0, bytes(BLOCK))
    assert failure.value.reason == "memory"
    first.release()
    second.write(0, bytes(BLOCK))


def test_a_device_whose_budget_was_lowered_restarts_and_is_reported(configure):
    cluster = configure(size="64MiB").start()
    claim = cluster.connect(0).claim(32)
    claim.write(0, b"x" * claim.size)
    wait_until(lambda: cluster.status()["devices"][0]["backing_used"] >= claim.size)
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)
    cluster.devices[0].kill()
    cluster.set_config("device", 0, memory_budget="8MiB")
    cluster.overcommit(False)
    cluster.devices[0].start()
    assert claim.read(claim.size - 1, 1) == b"x"
    wait_until(lambda: "overcommitted" in cluster.tenure("health", "--json", check=False).stdout)


@pytest.mark.parametrize("managed", [True, False])
def test_takes_of_two_hosts_go_on_storing_on_two_devices(configure, managed):
    cluster = with_budget(configure, 4096, 128, devices=2).start()
    caches = [Writing(cluster.connect(host).reserve().take) for host in (0, 1)]
    if not managed:
        cluster.managers[0].stop()
    with ThreadPoolExecutor() as threads:
        assert all(threads.map(lambda cache: all(cache.store() for _ in range(1500)), caches))


def test_values_that_vary_in_size_are_all_stored(configure):
    cache, chance = Writing(with_budget(configure, 4096, 16).start().connect(0).claim), random.Random(1)
    assert all(cache.store(chance.choice([4096] * 30 + [BLOCK])) for _ in range(2000))


def test_a_quota_keeps_no_quick_cache_on_one_of_three_devices(configure):
    cluster = with_budget(configure, 4096, 128, devices=3).start()
    cluster.tenure("quota", 0, 120 * BLOCK, "--timeout", "60s")
    cluster.managers[0].stop()
    firm = cluster.connect(1).claim(128)
    firm.write(0, bytes(firm.size))
    cache = Writing(cluster.connect(0).claim, pause=0)
    assert all(cache.store() for _ in range(1000))


def test_a_slow_cache_that_comes_late_gets_its_share(configure):
    cluster = with_budget(configure, 4096, 400).start()
    first, late = (Writing(cluster.connect(host).claim) for host in (0, 1))
    assert all(first.store(4096) for _ in range(500))

    def has_its_share():
        for _ in range(10):
            first.store(4096)
        late.store(4096)
        return len(late) > 150

    wait_until(has_its_share, timeout=40)
