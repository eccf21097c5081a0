"""What a cache loses for other hosts' demands: nothing for one that cannot be met, and else its coldest."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import BLOCK, wait_until, watch

pytestmark = pytest.mark.release_only

PAGE = bytes(BLOCK)


def keys(count):
    return [f"key-{number}" for number in range(count)]


def fill(cache, count):
    assert all(cache.set(key, PAGE) for key in keys(count))


def keeps_all(cache, values, seconds=3):
    return not watch(lambda: cache.stats().values < values, seconds)


@pytest.mark.parametrize("devices", [1, 4])
@pytest.mark.parametrize(("quota", "blocks"), [(None, 90), ("16MiB", 12)])
def test_a_set_that_can_never_fit_costs_another_cache_nothing(configure, open_cache, devices, quota, blocks):
    cluster = configure(hosts=2, devices=devices, size="256MiB").start()
    if quota:
        cluster.tenure("quota", 0, quota)
    setter, other = open_cache(cluster, timeout=3), open_cache(cluster, 1)
    fill(other, 112 if quota is None else 124)
    values = other.stats().values
    assert not any(setter.set("large", [PAGE] * blocks) for _ in range(2))
    assert keeps_all(other, values)


@pytest.mark.quiet
def test_it_keeps_no_other_set_of_its_host_from_the_share(configure, open_cache):
    def retry():
        while not stop.wait(0.02):
            assert not large.set("large", [PAGE] * 150)

    def has_grown():
        small.set(str(time.monotonic()), PAGE)
        return small.stats().values >= 115

    cluster, stop = configure(hosts=2, size="512MiB").start(), threading.Event()
    small, large, other = open_cache(cluster), open_cache(cluster, timeout=3), open_cache(cluster, 1)
    fill(small, 20)
    fill(other, 236)
    with ThreadPoolExecutor(1) as threads:
        retrying = threads.submit(retry)
        try:
            wait_until(has_grown)
        finally:
            stop.set()
    retrying.result()
    assert small.stats().evictions < 200


def test_a_run_above_the_quota_costs_a_cache_nothing(configure, open_cache):
    cluster = configure(hosts=2, size="256MiB").start()
    cluster.tenure("quota", 1, "16MiB")
    cache, worker = open_cache(cluster), cluster.connect(1)
    fill(cache, 120)
    cache.delete_many(keys(120)[::2])
    for _ in range(15):
        with pytest.raises(tenure.Refused):
            worker.claim(32, contiguous=True, timeout=60)
        assert keeps_all(cache, 60, 0.2)
    assert keeps_all(cache, 60)


def test_an_extent_that_another_device_grants_costs_a_cache_nothing(configure, open_cache):
    cluster = configure(hosts=2, devices=2, size="512MiB").start()
    cache, worker = open_cache(cluster), cluster.connect(1)
    cluster.tenure("device", "drain", 0)
    with contextlib.ExitStack() as held:
        held.enter_context(worker.claim(60, wait=True, timeout=60))  # so the other device is tried first
        cluster.tenure("device", "undrain", 0)
        cluster.tenure("device", "drain", 1, "--wait", "0s", check=False)
        fill(cache, 124)
        cache.delete_many([key for number, key in enumerate(keys(124)) if number % 4])
        cluster.tenure("device", "undrain", 1)
        time.sleep(2)
        for tag in "abcd":
            cluster.tenure("extent", "add", "--head", 1, "--size", "48MiB", "--tag", tag, "--contiguous")
            worker.accept(tag, timeout=60).release()
            assert keeps_all(cache, 31, 1)


def test_a_large_claim_costs_a_cache_its_coldest_values(configure, open_cache):
    cluster = configure(hosts=2, devices=2, size="512MiB").start()
    cache, other = open_cache(cluster), cluster.connect(1)
    fill(cache, 250)
    hot = keys(250)[:40]
    time.sleep(2.5)  # a use is noted only so often
    assert all(cache.get_many(hot))
    with other.claim(48, wait=True, timeout=60):
        assert cache.stats().values < 250 and all(cache.exists_many(hot))


@pytest.mark.quiet  # the claims must come in quick succession
def test_waiting_runs_leave_a_cache_its_share(configure, open_cache):
    cluster = configure(hosts=2, size="512MiB").start()
    cache, other = open_cache(cluster), cluster.connect(1)
    for _ in range(16):  # it depends on where the free blocks happen to lie
        fill(cache, 256)
        cache.get_many(keys(256)[::2])
        with contextlib.ExitStack() as held, contextlib.suppress(tenure.Refused):
            for _ in range(8):
                held.enter_context(other.claim(30, contiguous=True, wait=True, timeout=5))
        assert cache.stats().values >= 96
        time.sleep(3)  # until the cache may grow again
