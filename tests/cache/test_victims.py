"""A cache evicts only for a present cause, and then its coldest values, wherever they lie."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import paused, when_granted
from harness import BLOCK, wait_until
from releases import PREVIOUS
from sharing import WAITS_FOR_HOLDERS, start_members
from values import KIB, MIB, program, value_of

PAGE = 256 * KIB
IN_BLOCK = BLOCK // PAGE


def keys_of(name, count):
    return [f"{name}-{number}" for number in range(count)]


def store(cache, keys, size=PAGE):
    assert all(cache.set_many((key, value_of(key, size)) for key in keys))


def missing(cache, keys, size=PAGE):
    values = cache.get_many(keys)
    assert all(value in (None, value_of(key, size)) for key, value in zip(keys, values, strict=True))
    return values.count(None)


@pytest.mark.parametrize("shared", [False, True])
@pytest.mark.parametrize("cause", ["claim", "claim after a clear", "release by size", "quota"])
def test_a_floor_and_hot_values_outlast_a_request_for_the_blocks_that_they_share(
    configure, open_cache, shared, cause
):
    cluster = start_members(configure, hosts=2, devices=1, size="64MiB")
    cluster.tenure("namespace", "set", "kept", "--floor", "12MiB", "--timeout", "60s")
    kept = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True, namespace="kept")
    other = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=shared, namespace="other")
    floor, rest = keys_of("kept", 32), keys_of("other", 32 * (IN_BLOCK - 1))
    for number, key in enumerate(floor):  # so that every block has one
        store(kept, [key])
        store(other, rest[number * (IN_BLOCK - 1) :][: IN_BLOCK - 1])
    hot = rest[:: IN_BLOCK - 1]
    assert all(other.touch_many(hot))
    if cause == "claim after a clear":
        assert open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True, namespace="empty").clear()
    if cause == "release by size":
        cluster.tenure("extent", "release", "--head", 0, "--size", "16MiB", "--wait", "60s")
    elif cause == "quota":
        cluster.tenure("quota", 0, "48MiB")
    else:
        cluster.connect(1).claim(8, wait=True, timeout=60)
    wait_until(lambda: kept.stats().claimed_bytes <= 24 * BLOCK)
    assert (missing(kept, floor), missing(other, hot)) == (0, 0)


def test_a_waiting_run_costs_no_value_while_the_pool_has_room(configure, open_cache):
    cluster = configure(hosts=2, devices=1, size="256MiB").start()
    cache, keys = open_cache(cluster), keys_of("page", 128)
    for key in keys:
        store(cache, [key], BLOCK)
    kept = keys[::4]
    cache.delete_many(key for key in keys if key not in kept)
    wait_until(lambda: cluster.host(0)["blocks"] == len(kept))
    with cluster.connect(1).claim(24, contiguous=True, wait=True, timeout=60):
        assert missing(cache, kept, BLOCK) == 0


def test_a_device_that_stands_still_is_not_full(configure, open_cache):
    cluster = configure(hosts=1, devices=2, size="64MiB", transport="tcp").start()
    cache, keys = open_cache(cluster), keys_of("page", 16)
    cluster.tenure("device", "drain", 1)
    store(cache, keys, BLOCK)
    cluster.tenure("device", "undrain", 1)
    wait_until(lambda: cluster.status()["free"] == 16)
    time.sleep(6)  # until the drain's refusals no longer count
    with ThreadPoolExecutor() as threads, paused(cluster.devices[1]):
        setting = threads.submit(store, cache, ["new"], BLOCK)
        time.sleep(1.5)
    setting.result()
    assert missing(cache, keys, BLOCK) == 0


@pytest.mark.release_only
def test_sets_go_on_beside_a_dead_device_that_had_room(configure, open_cache):
    cluster = configure(hosts=2, devices=2, size="64MiB", transport="tcp").start()
    cache, job, numbers = open_cache(cluster, timeout=3), cluster.connect(1), itertools.count()
    store(cache, ["first"])
    cluster.devices[1].kill()
    claim = when_granted(job.claim, 1, timeout=60)

    def set_next():
        return cache.set(str(next(numbers)), bytes(BLOCK))

    wait_until(lambda: set_next() and cache.stats().evictions > 0)
    held = cache.stats().claimed_bytes
    claim.release()
    wait_until(lambda: set_next() and cache.stats().claimed_bytes > held)
    assert all(set_next() for _ in range(4))


def test_a_namespace_evicts_nothing_for_the_room_of_deleted_values(one_cluster, open_cache):
    size, keys = KIB, keys_of("old", 16384)
    assert open_cache(one_cluster, namespace="other").set("key", b"value")
    cache = open_cache(one_cluster, capacity=size * len(keys))
    store(cache, keys, size)
    gone = set(random.Random(1).sample(keys, 250))
    assert all(cache.delete_many(gone))
    store(cache, keys_of("new", 200), size)
    assert all(cache.exists_many(key for key in keys if key not in gone))


def test_a_batch_that_replaces_values_evicts_no_others_that_fit(one_cluster, open_cache):
    cache, older, newer = open_cache(one_cluster, capacity=16 * MIB), keys_of("old", 30), keys_of("new", 30)
    for keys in (older, newer, newer):
        store(cache, keys)
    assert missing(cache, older + newer) == 0


@pytest.mark.parametrize("bound", ["capacity", "shared capacity", "limit", "pool"])
def test_a_prompt_that_outgrows_its_room_keeps_its_head(configure, open_cache, bound):
    cluster = start_members(configure, hosts=1, devices=1, size="16MiB" if bound == "pool" else "64MiB")
    if bound == "limit":
        cluster.tenure("namespace", "set", "default", "--limit", "16MiB", "--timeout", "60s")
    capacity = "16MiB" if "capacity" in bound else None
    cache = open_cache(cluster, timeout=10, capacity=capacity, shared=bound in ("shared capacity", "limit"))
    keys = keys_of("page", 112)
    pages = [value_of(key, PAGE) for key in keys]
    assert cache.set_prefix(keys[:48], pages[:48]) == 48
    assert cache.set_prefix(keys[48:], pages[48:], before=keys[:48]) == 16
    assert cache.exists_many(keys) == [True] * 64 + [False] * 48


@pytest.mark.release_only
@pytest.mark.parametrize("call", ["set_prefix", "set"])
def test_a_host_far_below_its_share_waits_for_room_and_evicts_nothing(configure, open_cache, call):
    cluster = configure(hosts=2, devices=1, size="256MiB").start()
    store(open_cache(cluster, 0), keys_of("old", 128), BLOCK)
    cache, keys = open_cache(cluster, 1), keys_of("new", 32 * IN_BLOCK)
    if call == "set":
        assert all(cache.set(key, value_of(key, PAGE)) for key in keys)
    else:
        assert cache.set_prefix(keys, [value_of(key, PAGE) for key in keys]) == len(keys)
    assert missing(cache, keys) == 0


OLD_CLEARER = """
cache = Cache(sys.argv[1], 0, namespace="brief", timeout=60, shared=sys.argv[2] == "True")
cold = Cache(sys.argv[1], 0, namespace="cold", timeout=60, shared=sys.argv[2] == "True")
keys = [str(number) for number in range(2048)]
for _ in sys.stdin:
    for first in range(0, len(keys), 64):
        cold.set_many((key, bytes(24 << 10)) for key in keys[first : first + 64])
        cache.set_many((key, bytes(8 << 10)) for key in keys[first : first + 64])
    held = cache.stats().claimed_bytes
    cache.touch_many(keys)
    print("full")
    while cache.stats().claimed_bytes >= held:
        pass
    print(cache.clear(), sum(cache.exists_many(keys)))
"""


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.parametrize("shared", [False, True])
def test_a_clear_by_the_last_release_leaves_no_value_while_blocks_are_given_back(
    configure, open_cache, shared
):
    cluster = start_members(configure, hosts=2, devices=1, size="64MiB")
    assert open_cache(cluster).stats()  # so the keeper is of this release
    claimer = cluster.connect(1)
    with program(OLD_CLEARER, cluster.dir, str(shared), release=PREVIOUS) as user:
        print(file=user.stdin, flush=True)
        assert user.stdout.readline() == "full\n"
        with claimer.claim(16, wait=True, timeout=60):
            assert user.stdout.readline() == "True 0\n"
