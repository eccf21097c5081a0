"""What a drain costs where room is short or slow to come, and what its command says of that."""

import contextlib
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import paused, when_granted
from harness import BLOCK, TENURE, native_env, wait_until, watch
from keepers import LARGE, READERS, freeze, index_of, keeper_paused, restart_keeper, stop_keeper
from sharing import WAITS_FOR_HOLDERS, HeldGet, spawn_member, start_members
from values import MIB, spawn_user, value_of


def fill(cache, count, size=BLOCK):
    assert all(cache.set_many((str(number), bytes(size)) for number in range(count)))


@contextlib.contextmanager
def only_on_device_0(cluster):
    cluster.tenure("device", "drain", 1)
    yield
    cluster.tenure("device", "undrain", 1)


def held_on(cluster, index):
    device = cluster.status()["devices"][index]
    return device["total"] - device["free"]


def test_a_hosts_drain_says_what_it_passed_on_and_dropped(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    assert cluster.json("host", "drain", 0)["cache"] is None
    cluster.tenure("quota", 0, "none")
    heir = open_cache(cluster, 1, shared=True, capacity=2 * BLOCK)
    fill(open_cache(cluster, shared=True), 5, MIB)
    fill(open_cache(cluster), 7, 100)
    assert heir.set("own", bytes(MIB))
    said = cluster.tenure("host", "drain", 0).stdout
    assert "had 5 shared values, and passed 3 shared values on." in said
    assert "Dropped 2 shared values for which no other member had room" in said
    counts = {"passed_on": 3, "dropped_without_room": 2, "dropped_out_of_reach": 0, "dropped_private": 7}
    assert cluster.json("host", "drain", 0)["cache"] == counts
    cluster.tenure("quota", 0, "none")
    assert cluster.json("host", "drain", 0)["cache"] is None
    assert not any(device["rejections"] for device in cluster.status()["devices"])
    cluster.audit()


def test_a_hosts_drain_says_that_no_member_took_its_shared_values(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    fill(open_cache(cluster, shared=True), 1)
    assert cluster.json("host", "drain", 0)["cache"]["dropped_without_room"] == 1


def test_a_value_that_its_heir_evicts_for_a_hotter_one_counts_as_dropped(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = open_cache(cluster, shared=True), open_cache(cluster, 1, shared=True, capacity=BLOCK)
    assert heir.set("own", bytes(MIB)) and leaver.set("small", bytes(MIB))
    time.sleep(3)  # so that their ages differ by more than any letter takes
    assert leaver.set("large", bytes(BLOCK))
    counts = cluster.json("host", "drain", 0)["cache"]
    assert heir.exists_many(["small", "large"]) == [False, True]
    assert (counts["passed_on"], counts["dropped_without_room"]) == (1, 1)


def test_a_devices_drain_says_what_it_dropped(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    with only_on_device_0(cluster):
        fill(cache := open_cache(cluster), 16, MIB)
    with cluster.connect(1).claim(5, wait=True, timeout=30):
        counts = cluster.json("device", "drain", 0)["cache"]
    assert counts == {"dropped_without_room": 10} and cache.stats().values == 6


def test_a_cache_at_its_quota_makes_way_in_proportion(configure, open_cache):
    """The room is used once in each round of the managers, so with one block a large cache takes hours."""
    cluster = start_members(configure, hosts=1, devices=2, size="1GiB")
    with only_on_device_0(cluster):
        fill(cache := open_cache(cluster, capacity=65 * BLOCK), 65)
    cluster.tenure("quota", 0, "130MiB")
    cluster.tenure("device", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: held_on(cluster, 1) > 6)
    assert cache.stats().values == 62


@pytest.mark.long
@pytest.mark.release_only
def test_a_cache_with_one_block_of_its_quota_left_moves_within_the_usual_wait(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2, size="2GiB")
    with only_on_device_0(cluster):
        fill(cache := open_cache(cluster, capacity=300 * BLOCK), 300)
    cluster.tenure("quota", 0, "602MiB")
    cluster.tenure("device", "drain", 0)
    assert cache.stats().values == 300


def test_absent_managers_cost_a_drain_under_a_quota_no_value(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    with only_on_device_0(cluster):
        fill(cache := open_cache(cluster, capacity=8 * BLOCK), 8)
    cluster.tenure("quota", 0, "20MiB")
    with contextlib.ExitStack() as stack:
        with keeper_paused(cache):
            cluster.tenure("device", "drain", 0, "--wait", "1s", check=False)
            stack.enter_context(paused(*cluster.managers))
        wait_until(lambda: "being drained" in index_of(cluster).with_suffix(".log").read_text())
        assert not watch(lambda: cache.stats().evictions, 6)
    cluster.tenure("device", "drain", 0)
    assert cache.stats().values == 8


def test_a_get_that_is_under_way_outlasts_the_move_of_its_value(configure, open_cache, tmp_path):
    cluster = start_members(configure, hosts=2, devices=2)
    value = value_of("key", 32 * MIB)
    with only_on_device_0(cluster):
        assert open_cache(cluster, shared=True).set("key", value)
    get = HeldGet(spawn_member(cluster, 1, WAITS_FOR_HOLDERS), tmp_path / "buffer", "key", len(value))
    cluster.tenure("device", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: held_on(cluster, 1) == 16)
    assert get.finish() == len(value) and get.arrived() == value
    cluster.tenure("device", "drain", 0)


def test_a_get_outlasts_any_number_of_moves(configure, open_cache):
    """The reader runs only while the device that it has yet to turn to stands still."""
    cluster = start_members(configure, hosts=1, devices=2)
    with only_on_device_0(cluster):
        assert open_cache(cluster).set("key", value_of("key", LARGE))
    user = spawn_user(cluster, timeout=600)
    freeze(cluster, user, f"cache.get('key') == value_of('key', {LARGE})", READERS)
    for device in [0, 1] * 5:
        cluster.tenure("device", "drain", device)
        cluster.tenure("device", "undrain", device)
        with paused(cluster.devices[1 - device]):
            user.resume()
            time.sleep(0.2)
            user.pause()
    user.resume()
    assert user.finish()


def begin_drain(cluster):
    """Of device 0. Returns a function that waits for its end, and gives the number of values dropped."""
    argv = [TENURE, "device", "drain", "0", "--dir", cluster.dir]
    drain = subprocess.Popen(
        argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=native_env()
    )
    assert any("still to go" in line for line in drain.stderr)
    return lambda: sum(map(int, re.findall(r"Dropped (\d+)", drain.communicate()[0])))


def test_a_devices_drain_counts_what_a_lowered_quota_costs_meanwhile(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    with only_on_device_0(cluster):
        claim = cluster.connect(1).claim(1, wait=True, timeout=30)
    with claim:
        dropped = begin_drain(cluster)
        fill(cache := open_cache(cluster), 4)
        cluster.tenure("quota", 0, "4MiB")
        wait_until(lambda: cache.stats().values <= 2)
    assert dropped() == 4 - cache.stats().values


def test_a_devices_drain_counts_what_other_caches_give_up_for_it(configure, open_cache):
    """The cache ends at its share, so it is asked for no more once the command has ended."""
    cluster = start_members(configure, hosts=2, devices=2, size="64MiB")
    moving = cluster.connect()
    with only_on_device_0(cluster):
        old = moving.claim(8, wait=True, timeout=30)
    dropped = begin_drain(cluster)
    fill(other := open_cache(cluster, 1), 16)
    with moving.claim(8, wait=True, timeout=30):
        old.release()
        assert dropped() == 16 - other.stats().values == 8


@pytest.mark.release_only
def test_a_drains_counts_outlast_a_restart_of_the_agent_and_a_fence(configure, open_cache):
    def counts():
        return cluster.json("host", "drain", 0)["cache"]

    cluster = start_members(configure, hosts=1)
    cache = open_cache(cluster)
    fill(cache, 7, 100)
    assert counts()["dropped_private"] == 7
    time.sleep(12)  # for longer than its keeper repeats them
    with keeper_paused(cache):
        cluster.agents[0].restart()
        cluster.connect(0)  # so the agent has named its workers again
        assert counts() and counts()["dropped_private"] == 7
    cluster.tenure("fence", 0)
    cluster.wait_attached()
    assert wait_until(counts)["dropped_private"] == 7


@pytest.mark.release_only
def test_a_devices_drain_counts_no_earlier_losses_of_a_host_that_returns(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2, size="64MiB")
    fill(cache := open_cache(cluster), 20)
    assert cluster.json("device", "drain", 0)["cache"]["dropped_without_room"] > 0
    cluster.tenure("ban", 0)
    cluster.tenure("device", "undrain", 0)
    with only_on_device_0(cluster):
        claim = cluster.connect(1).claim(1, wait=True, timeout=30)
    with claim:
        dropped = begin_drain(cluster)
        cluster.tenure("unban", 0)
        wait_until(lambda: cache.set("again", b"value"))
        time.sleep(1)  # in which its keeper repeats its report
    assert dropped() == 0


def test_a_drain_reports_its_losses_though_a_keeper_has_begun_to_count_anew(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2, size="64MiB")
    cache = open_cache(cluster)
    fill(cache, 20)
    assert cluster.json("device", "drain", 0)["cache"]["dropped_without_room"] == 4
    cluster.tenure("device", "add", "--size", "16MiB", check=False)  # for which the next drain waits
    argv = [TENURE, "device", "drain", "1", "--wait", "10m", "--dir", cluster.dir]
    drain = subprocess.Popen(
        argv, env=native_env(), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    with drain, contextlib.ExitStack() as stack:
        stack.callback(drain.kill)
        assert drain.stderr.readline()  # its first word of progress
        restart_keeper(cluster, cache)
        cluster.device_daemon(2).start()
        said = drain.communicate(timeout=300)[0]
    assert f"Dropped {16 - cache.stats().values} cached values" in said


def test_a_drain_that_begins_between_two_keepers_reports_no_earlier_drains_losses(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2, size="64MiB")
    cache = open_cache(cluster)
    keys = [str(number) for number in range(24)]
    assert all(cache.set(key, bytes(BLOCK)) for key in keys)
    assert cluster.json("device", "drain", 0)["cache"]["dropped_without_room"] > 0
    cluster.tenure("device", "add", "--size", "64MiB", check=False)
    cluster.device_daemon(2).start()
    cluster.wait_attached()
    claim = when_granted(cluster.connect(0).claim, 1)  # on the added device, since the other is full
    stop_keeper(cache)()
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.json, "device", "drain", 2, "--wait", "120s")
        wait_until(lambda: cluster.status()["devices"][2]["state"] == "draining")
        time.sleep(1)  # in which the command notes the counts
        assert wait_until(open_cache(cluster).stats)
        time.sleep(1)  # and the next keeper shows its own
        claim.release()
        assert drain.result()["cache"]["dropped_without_room"] == 0
