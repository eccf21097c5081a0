"""Planned maintenance keeps the cached values."""

import contextlib
import itertools
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import tenure
from faults import dead, paused
from harness import BLOCK, TENURE, native_env, pause, wait_until, watch
from keepers import index_of, keeper_paused, restart_keeper
from sharing import WAITS_FOR_HOLDERS, start_members
from values import KIB, MIB, value_of

SIZES = [0, 100, 70 * KIB, 643 * KIB, 3 * MIB]


def fill(cache, count=100):
    values = {f"key-{number}": value_of(number, SIZES[number % len(SIZES)]) for number in range(count)}
    assert all(cache.set_many(values))
    return values


def has_all(cache, values):
    return cache.get_many(values) == [*values.values()]


def test_a_drained_devices_values_move_and_the_next_keeper_takes_them(configure, open_cache, transport):
    cluster = start_members(configure, hosts=2, devices=2, transport=transport)
    private, shared = open_cache(cluster), open_cache(cluster, shared=True)
    values = fill(private)
    fill(shared)
    cluster.tenure("device", "drain", 0)
    cluster.tenure("device", "undrain", 0)
    cluster.tenure("device", "drain", 1)
    asker = open_cache(cluster, 1, shared=True)
    assert has_all(open_cache(cluster, 1, shared=True, timeout=WAITS_FOR_HOLDERS), values)
    cluster.tenure("device", "remove", 1)
    assert has_all(private, values) and has_all(shared, values)
    assert has_all(asker, values)
    assert private.stats().evictions == 0
    restart_keeper(cluster, private)
    assert has_all(private, values)
    cluster.audit()


def test_an_empty_value_hits_though_its_keeper_hears_of_a_removal_late(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cache = open_cache(cluster, shared=True, timeout=600)
    cluster.tenure("device", "drain", 1)
    assert cache.set("key", b"")
    with ThreadPoolExecutor(1) as pool, keeper_paused(cache):
        cluster.tenure("device", "remove", 1)
        missed = pool.submit(watch, lambda: cache.get("key") is None, 1)
        wait([missed], 1)
    assert not missed.result()


def test_sets_and_deletes_during_drains_stand(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cache = open_cache(cluster)
    values = fill(cache, 40)

    def drain_in_turn():
        for device in (0, 1, 0):
            cluster.tenure("device", "drain", device)
            cluster.tenure("device", "undrain", device)

    with ThreadPoolExecutor(1) as pool:
        drains = pool.submit(drain_in_turn)
        for turn, key in enumerate(
            itertools.takewhile(lambda _: not drains.done(), itertools.cycle([*values]))
        ):
            assert has_all(cache, {key: values[key]})
            if turn % 7 == 0:
                cache.delete(key)
                values[key] = None
            elif turn % 3 == 0:
                values[key] = value_of(turn, SIZES[turn % len(SIZES)])
                assert cache.set(key, values[key])
        drains.result()
    assert has_all(cache, values)


@contextlib.contextmanager
def outage_in_a_drain(cluster, cache, outage):
    """The keeper hears of device 0's drain only once the outage has begun."""
    keeper = cache.stats().keeper_pid
    pause(keeper)
    assert "still held" in cluster.tenure("device", "drain", 0, "--wait", "1s", check=False).stdout
    with outage:
        os.kill(keeper, signal.SIGCONT)
        wait_until(lambda: "being drained" in index_of(cluster).with_suffix(".log").read_text())
        yield


@pytest.mark.parametrize("fault", [paused, dead])
def test_a_drain_waits_for_the_device_that_has_the_room(configure, open_cache, fault):
    cluster = start_members(configure, hosts=1, devices=2)
    cluster.tenure("device", "drain", 1)
    cache = open_cache(cluster)
    values = fill(cache)
    cluster.tenure("device", "undrain", 1)
    with outage_in_a_drain(cluster, cache, fault(cluster.devices[1])):
        assert not watch(lambda: cache.stats().evictions, 7)
    cluster.wait_attached()
    cluster.tenure("device", "drain", 0)
    assert has_all(cache, values)


def test_a_drain_waits_for_its_own_device(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2, size="1GiB")
    cluster.tenure("device", "drain", 1)
    cache = open_cache(cluster)
    values = fill(cache, 300)
    cluster.tenure("device", "undrain", 1)
    with outage_in_a_drain(cluster, cache, contextlib.nullcontext()), paused(cluster.devices[0]):
        assert not watch(lambda: cache.stats().evictions, 12)
    cluster.tenure("device", "drain", 0)
    assert has_all(cache, values)


def test_an_undrain_ends_the_moves(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    cluster.tenure("device", "drain", 1)
    cache = open_cache(cluster)
    values = fill(cache, 10)
    cluster.tenure("device", "undrain", 1)
    with cluster.connect(1).claim(8, wait=True, timeout=30):  # all of device 1
        with outage_in_a_drain(cluster, cache, dead(cluster.devices[1])):
            cluster.tenure("device", "undrain", 0, check=False)
        cluster.wait_attached()
        assert not watch(lambda: cache.stats().evictions, 5)
    assert has_all(cache, values)


def test_with_little_room_elsewhere_the_last_used_values_stay(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    cluster.tenure("device", "drain", 1)
    cache, keys = open_cache(cluster), [*"abcdefgh"]
    assert all(cache.set_many((key, value_of(key, BLOCK)) for key in keys))
    cluster.tenure("device", "undrain", 1)
    with cluster.connect(1).claim(5, wait=True, timeout=30):
        assert all(cache.touch_many([*"beg"]))
        argv = [TENURE, "device", "drain", "0", "--dir", cluster.dir]
        with keeper_paused(cache):  # so that the command sees them all
            drain = subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, env=native_env())
            told = any("of 16 MiB still to go" in line for line in drain.stderr)
        drain.communicate()
        assert told and drain.returncode == 0
    assert [key for key in keys if cache.get(key) == value_of(key, BLOCK)] == [*"beg"]


def test_a_host_at_its_quota_loses_little(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cache = open_cache(cluster, capacity=64 * BLOCK)
    assert all(cache.set_many((str(number), bytes(BLOCK)) for number in range(64)))
    cluster.tenure("quota", 0, "128MiB")
    cluster.tenure("device", "drain", 0)
    assert cache.stats().values >= 59


def test_a_drained_host_passes_its_shared_values_on(configure, open_cache, transport):
    cluster = start_members(configure, hosts=4, devices=2, transport=transport)
    caches = [open_cache(cluster, head, shared=True) for head in range(3)]
    caches.append(open_cache(cluster, 3, shared=True, timeout=WAITS_FOR_HOLDERS))
    cluster.tenure("host", "drain", 3)
    private = open_cache(cluster)
    assert private.set("private", b"value") and caches[0].set("cleared", b"value") and caches[1].clear()
    assert caches[1].set("key-1", value_of(1, SIZES[1]))
    values = fill(caches[0], 300)
    for head in (0, 1):
        cluster.tenure("host", "drain", head)
        assert {*caches[3].where_many(key for key in values if values[key])} <= {*range(head + 1, 3)}
        assert has_all(caches[3], values | {"cleared": None, "private": None})
    assert private.get("private") is None
    cluster.audit()


@pytest.mark.parametrize("fault", ["device restarts", "device pauses", "heir restarts"])
def test_a_fault_in_a_hosts_drain_costs_no_value(configure, open_cache, fault):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    values = fill(leaver, 200)
    assert heir.set("own", b"value")
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: heir.stats().values > 1)
    if fault == "heir restarts":
        restart_keeper(cluster, heir)
    elif fault == "device restarts":
        cluster.devices[0].restart()
    else:
        with paused(cluster.devices[0]):
            assert not watch(lambda: leaver.stats().evictions, 7)
    cluster.wait_attached()
    cluster.tenure("host", "drain", 0, "--wait", "90s")
    assert has_all(open_cache(cluster, 1, shared=True), values)


def test_a_devices_drain_evicts_nothing_that_a_hosts_drain_has_yet_to_pass_on(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 1)
    leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    values = fill(leaver, 200)
    cluster.tenure("device", "undrain", 1)
    assert heir.set("own", b"value")
    keeper = heir.stats().keeper_pid
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: heir.stats().values > 1)
    pause(keeper)
    cluster.tenure("device", "drain", 0, "--wait", "4s", check=False)
    os.kill(keeper, signal.SIGCONT)
    cluster.tenure("host", "drain", 0, "--wait", "90s")
    cluster.tenure("device", "drain", 0, "--wait", "90s")
    assert has_all(open_cache(cluster, 1, shared=True), values)


@contextlib.contextmanager
def stalled_bequest(cluster, leaver, heir):
    """The heir stands still, so the leaver has begun to pass its values on, and has not ended."""
    assert heir.set("own", b"value")
    keeper = heir.stats().keeper_pid
    pause(keeper)
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: not leaver.set("probe", b"value"))
    yield
    os.kill(keeper, signal.SIGCONT)


def test_sets_during_a_hosts_drain_cost_no_value(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    values = fill(leaver, 10)
    with stalled_bequest(cluster, leaver, heir):
        assert not leaver.set("late", bytes(BLOCK))
    cluster.tenure("host", "drain", 0)
    assert has_all(heir, values)


@pytest.mark.parametrize("devices", [1, 2])
def test_sets_cost_no_value_before_the_keeper_hears_of_its_hosts_drain(configure, open_cache, devices):
    cluster = start_members(configure, hosts=1, devices=devices)
    cache, values = open_cache(cluster, shared=True), {key: value_of(key, BLOCK) for key in "abc"}
    assert all(cache.set_many(values))
    worker = cluster.connect()

    def is_refused():
        with contextlib.suppress(tenure.Refused):
            worker.claim(1, timeout=30).release()
            return False
        return True

    with paused(*cluster.managers), contextlib.ExitStack() as stack:  # they would tell it
        drain = subprocess.Popen([TENURE, "host", "drain", "0", "--dir", cluster.dir], env=native_env())
        stack.callback(stack.enter_context(drain).kill)
        wait_until(is_refused)
        cache.set_many((key, bytes(BLOCK)) for key in "de")
        assert has_all(cache, values)


def test_a_hosts_drain_that_is_called_off_evicts_nothing(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    private = open_cache(cluster)
    values = fill(leaver, 5)
    fill(private, 5)
    with stalled_bequest(cluster, leaver, heir):
        cluster.tenure("quota", 0, "none")
        wait_until(lambda: leaver.set("late", b"value"))
    assert not watch(lambda: private.stats().evictions, 7)
    assert has_all(private, values) and has_all(leaver, values | {"late": b"value"})


def test_a_full_heir_keeps_the_values_that_were_used_last(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = open_cache(cluster, shared=True), open_cache(cluster, 1, shared=True, capacity=8 * MIB)
    for cache, keys in [(leaver, "abcdefgh"), (heir, "ijklmnop"), (leaver, "qrs"), (heir, "tuvw")]:
        assert all(cache.set_many((key, bytes(MIB)) for key in keys))
    cluster.tenure("host", "drain", 0)
    assert all(heir.exists_many([*"qrs"]))  # though eight older ones came after them


@pytest.mark.parametrize("heads", [[0], [0, 1]])
def test_a_drain_ends_though_no_host_is_left_to_take_the_values(configure, open_cache, heads):
    cluster = start_members(configure, hosts=2)
    for head in heads:
        fill(open_cache(cluster, head, shared=True), 10)
    with ThreadPoolExecutor() as pool:
        assert all(pool.map(lambda head: cluster.json("host", "drain", head)["drained"], heads))
