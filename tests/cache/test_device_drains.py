"""In a device's drain only shares evict, and the command says how many values went."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import dead, paused, when_granted
from harness import BLOCK, TENURE, native_env, wait_until, watch
from keepers import keeper_paused, log_of, restart_keeper
from sharing import start_members
from values import MIB


def fill(cache, name, count, size=BLOCK):
    keys = [f"{name}-{number}" for number in range(count)]
    for key in keys:
        wait_until(lambda key=key: cache.set(key, bytes(size)))
    return keys


@contextlib.contextmanager
def only_on(cluster, device):
    cluster.tenure("device", "drain", 1 - device, "--wait", "0s")
    yield
    cluster.tenure("device", "undrain", 1 - device)


@contextlib.contextmanager
def drain_of(cluster, device):
    """Gives a function that waits for the command's end, and returns its counts."""
    argv = [TENURE, "device", "drain", str(device), "--wait", "5m", "--json", "--dir", cluster.dir]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=native_env()) as drain:
        try:
            wait_until(lambda: cluster.status()["devices"][device]["state"] == "draining")
            yield lambda: json.loads(drain.communicate(timeout=300)[0])["cache"]
        finally:
            drain.kill()


def start_with_a_cache_on_each_device(configure, open_cache, moving, staying):
    """Of 16 blocks each. Host 0 has the one that will be drained."""
    cluster = start_members(configure, hosts=2, devices=2, size="64MiB")
    mover, other = open_cache(cluster), open_cache(cluster, 1)
    with only_on(cluster, 0):
        keys = fill(mover, "moving", moving)
        rest = when_granted(cluster.connect(0).claim, 16 - moving) if moving < 16 else None
    fill(other, "staying", staying)
    if rest:
        rest.release()
    return cluster, mover, other, keys


def test_a_cache_within_its_share_loses_nothing_though_the_room_is_slow_to_come(configure, open_cache):
    cluster, mover, other, keys = start_with_a_cache_on_each_device(configure, open_cache, 6, 16)
    with contextlib.ExitStack() as stack:
        with keeper_paused(mover):
            counts = stack.enter_context(drain_of(cluster, 0))
            managers = contextlib.ExitStack()
            stack.push(managers).enter_context(paused(*cluster.managers))
        wait_until(lambda: "being drained" in log_of(cluster))
        assert not watch(lambda: mover.stats().evictions, 6)
        managers.close()
        assert counts()["dropped_without_room"] == 16 - other.stats().values >= 6
    assert all(mover.exists_many(keys))


@pytest.mark.parametrize("other_is_paused", [False, True])
def test_two_full_caches_each_keep_their_share_and_the_hottest_values(configure, open_cache, other_is_paused):
    cluster, mover, other, keys = start_with_a_cache_on_each_device(configure, open_cache, 16, 16)
    assert all(mover.touch_many(keys[::4]))
    with contextlib.ExitStack() as stack:
        with keeper_paused(other) if other_is_paused else contextlib.nullcontext():
            counts = stack.enter_context(drain_of(cluster, 0))
            assert not watch(lambda: mover.stats().values < 8, 6 * other_is_paused)
        dropped = counts()["dropped_without_room"]
    assert (mover.stats().values, other.stats().values, dropped) == (8, 8, 16)
    assert all(mover.exists_many(keys[::4]))


def test_a_cache_gives_up_cold_blocks_elsewhere_for_hot_ones_on_the_drained_device(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2, size="64MiB")
    cache = open_cache(cluster)
    with only_on(cluster, 0):
        hot = fill(cache, "hot", 16)
    fill(cache, "cold", 16)
    assert all(cache.touch_many(hot))
    counts = cluster.json("device", "drain", 0)["cache"]
    assert all(cache.exists_many(hot)) and counts == {"dropped_without_room": 16}


@pytest.mark.release_only
def test_a_share_that_leaves_out_a_dead_device_evicts_nothing(configure, open_cache):
    """The managers count such a device for 30 s."""
    cluster = start_members(configure, hosts=1, devices=3, size="96MiB")
    for device in (1, 2):
        cluster.tenure("device", "drain", device)
    keys = fill(cache := open_cache(cluster), "key", 16)
    cluster.tenure("device", "undrain", 1)
    with when_granted(cluster.connect(0).claim, 12):
        cluster.tenure("device", "undrain", 2)
        with dead(cluster.devices[2]):
            wait_until(
                lambda: (
                    "still held" in cluster.tenure("device", "drain", 0, "--wait", "1s", check=False).stdout
                )
            )
            assert not watch(lambda: cache.stats().evictions, 40)
        cluster.wait_attached()
        cluster.tenure("device", "drain", 0)
    assert all(cache.exists_many(keys))


def test_the_only_device_can_be_drained(configure, open_cache):
    cluster = start_members(configure, hosts=1, size="64MiB")
    fill(open_cache(cluster), "key", 5)
    assert cluster.json("device", "drain", 0)["cache"] == {"dropped_without_room": 5}


@pytest.mark.release_only
@pytest.mark.parametrize("others", [8, 0])
def test_a_full_caches_sets_evict_nothing_while_the_drains_new_device_has_yet_to_start(
    configure, open_cache, others
):
    """Its host hears of that device only afterwards."""
    cluster = start_members(configure, hosts=2, size="64MiB")
    claims = cluster.connect(1).claim_many([1] * others)
    cache, keys = open_cache(cluster), map(str, itertools.count())
    wait_until(lambda: cache.set(next(keys), bytes(MIB)) and cache.stats().evictions)
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        done = []
        stack.callback(done.append, True)
        setting = pool.submit(wait_until, lambda: cache.set(next(keys), bytes(MIB)) is None or done, 300)
        cluster.agents[0].stop()
        cluster.tenure("device", "add", "--size", "4GiB", check=False)
        stack.enter_context(drain_of(cluster, 0))
        time.sleep(0.5)  # for a set that was under way
        before = cache.stats().evictions
        assert not watch(lambda: cache.stats().evictions > before, 3)
        cluster.device_daemon(1).start()
        cluster.agents[0].start()
        for claim in claims:
            claim.release(timeout=30)
        wait_until(
            lambda: (
                (device := cluster.status()["devices"][0])["total"] == 0 or device["free"] == device["total"]
            )
        )
        assert cache.stats().evictions == before
    setting.result()


def test_the_count_outlasts_a_restart_of_the_keeper(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="64MiB")
    with only_on(cluster, 0):
        claim = when_granted(cluster.connect(1).claim, 1)
    fill(cache := open_cache(cluster), "key", 24)
    with drain_of(cluster, 0) as counts:
        wait_until(lambda: cache.stats().values == 16 and cluster.status()["devices"][1]["free"] == 0)
        restart_keeper(cluster, cache)
        claim.release()
        assert counts() == {"dropped_without_room": 8}


def test_a_keeper_with_a_new_index_counts_on(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2, size="64MiB")
    cache = open_cache(cluster)
    for count in (20, 19):
        fill(cache, "key", count)
        assert cluster.json("device", "drain", 0)["cache"] == {"dropped_without_room": count - 16}
        cluster.tenure("device", "undrain", 0)
        os.kill(cache.stats().keeper_pid, signal.SIGKILL)
        wait_until(lambda: cluster.host(0)["blocks"] == 0)


def test_what_sets_evict_counts_while_the_command_runs_and_not_before(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="64MiB")
    with only_on(cluster, 0):
        claim = when_granted(cluster.connect(1).claim, 16)
    fill(cache := open_cache(cluster), "before", 20)
    time.sleep(1)  # in which its keeper tells the devices
    with drain_of(cluster, 0) as counts:
        fill(cache, "during", 7)
        time.sleep(1)
        claim.release()
        assert counts() == {"dropped_without_room": 7}


def test_what_a_leaving_host_drops_does_not_count_twice(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="64MiB")
    with only_on(cluster, 0):
        claim = when_granted(cluster.connect(1).claim, 1)
    with drain_of(cluster, 0) as counts:
        fill(open_cache(cluster), "private", 3)
        assert cluster.json("cache", "leave", "--head", 0, "--within", "5m")["cache"]["dropped_private"] == 3
        claim.release()
        assert counts() == {"dropped_without_room": 0}
