"""The known issues of namespaces. Only `pytest.fail` counts as the expected failure."""

import functools
import time

import pytest

from harness import BLOCK, wait_until
from keepers import keeper_paused, restart_keeper
from sharing import WAITS_FOR_HOLDERS, start_members
from values import KIB

pytestmark = pytest.mark.long
known = functools.partial(pytest.mark.xfail, raises=pytest.fail.Exception)

PAGE = bytes(256 * KIB)
IN_BLOCK = BLOCK // len(PAGE)


def member(cluster, open_cache, head, name="ruled"):
    return open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace=name)


def set_rules(cluster, *options):
    cluster.tenure("namespace", "set", "ruled", *options, "--timeout", "60s")


def keys_of(name, blocks):
    return [f"{name}-{number}" for number in range(blocks * IN_BLOCK)]


def test_a_lowered_greatest_age_holds_once_the_command_has_succeeded(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    set_rules(cluster, "--max-age", "1h")
    cache = member(cluster, open_cache, 0)
    assert cache.set("key", b"value")
    with keeper_paused(cache):
        time.sleep(4)  # so that its report has lapsed
        done = cluster.tenure("namespace", "set", "ruled", "--max-age", "100ms", check=False)
        assert done.returncode == 1 and "host-0" in done.stderr, done.stderr
    set_rules(cluster, "--max-age", "100ms")
    assert cache.get("key") is None


def test_a_new_keeper_keeps_an_age_that_its_only_device_has_missed(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cluster.tenure("device", "drain", 0)
    cache, lasting = (open_cache(cluster, 0, 5, shared=True, namespace=name) for name in ("ruled", "lasting"))
    assert cache.set("key", b"value") and lasting.set("key", b"value")
    cluster.devices[1].pause()
    assert cluster.tenure("namespace", "set", "ruled", "--max-age", "1s", check=False).returncode == 1
    time.sleep(2)
    for daemon in *cluster.managers, cluster.devices[0]:
        daemon.stop()
    cluster.devices[1].resume()
    wait_until(lambda: lasting.get("key") == b"value")
    restart_keeper(cluster, lasting)
    wait_until(lambda: lasting.get("key") == b"value" and cache.set("later", b"value"))
    time.sleep(1)
    assert cache.get_many(["key", "later"]) == [None, None]


@known(reason="a stake lapses after 10 s")
def test_a_paused_keepers_values_go_on_counting_against_a_limit(configure, open_cache):
    cluster = start_members(configure, hosts=2, size="256MiB")
    set_rules(cluster, "--limit", "32MiB")
    absent, writer = (member(cluster, open_cache, head) for head in range(2))
    old, new = keys_of("old", 15), keys_of("new", 15)
    assert all(absent.set(key, PAGE) for key in old)
    with keeper_paused(absent):
        time.sleep(12)
        assert all(writer.set(key, PAGE) for key in new)
        blocks = (sum(absent.exists_many(old)) + sum(writer.exists_many(new))) // IN_BLOCK
    if blocks > 16 + 2:
        pytest.fail(f"the hosts' users can get {blocks} blocks of values")


@pytest.mark.parametrize(("shared", "pool", "claim"), [(False, 64, 24), (True, 512, 224)])
def test_a_floor_outlasts_a_claim_that_its_hosts_other_values_could_pay(
    configure, open_cache, shared, pool, claim
):
    cluster = start_members(configure, hosts=2, devices=1, size=f"{pool * 2}MiB")
    set_rules(cluster, "--floor", f"{pool // 2}MiB")
    kept = member(cluster, open_cache, 0)
    other = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=shared, namespace="other")
    keys = keys_of("kept", pool // 4)
    for key in keys:  # so that every block has some of them
        assert kept.set(key, PAGE) and all(other.set(f"{key}-{number}", PAGE) for number in range(3))
    assert all(kept.exists_many(keys))
    with cluster.connect(1).claim(claim, wait=True, timeout=60):
        if lost := kept.exists_many(keys).count(False):
            pytest.fail(f"{lost} of its {len(keys)} values are lost")


@known(reason="a value counts until the one that replaces it is whole")
def test_a_batch_that_replaces_values_costs_another_host_none(configure, open_cache):
    cluster = start_members(configure, hosts=2, size="512MiB")
    set_rules(cluster, "--limit", "100MiB")
    idle, writer = (member(cluster, open_cache, head) for head in range(2))
    old, new = keys_of("old", 24), keys_of("new", 24)
    for cache, keys in (idle, old), (writer, new), (writer, new), (writer, new):
        assert all(cache.set_many((key, PAGE) for key in keys))
        time.sleep(1)
    if lost := idle.exists_many(old).count(False):
        pytest.fail(f"{lost} of its {len(old)} values are lost")


@known(reason="a name keeps its place on the devices")
def test_a_lifted_rule_frees_its_place(configure):
    cluster = start_members(configure, hosts=1, devices=1)
    for number in range(1024):
        cluster.tenure("namespace", "set", f"tenant-{number}", "--limit", "2MiB", "--timeout", "60s")
    cluster.tenure("namespace", "set", "tenant-0", "--limit", "none", "--timeout", "60s")
    done = cluster.tenure("namespace", "set", "another", "--limit", "2MiB", "--timeout", "60s", check=False)
    if "at most 1024" in done.stderr:
        pytest.fail(done.stderr)
    assert done.returncode == 0, done.stderr


@known(reason="only its keeper erases a host's values for another host's library")
def test_a_clear_needs_no_paused_keeper(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    holder = member(cluster, open_cache, 0)
    clearer = open_cache(cluster, 1, 5, shared=True, namespace="ruled")
    assert holder.set("key", b"value")
    with keeper_paused(holder):
        if not clearer.clear():
            pytest.fail("the clear has failed")
        assert holder.get("key") is None
    assert clearer.get("key") is None


@known(reason="a parcel has only the namespace's id")
def test_a_namespace_keeps_its_name_once_only_an_heir_has_it(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    assert member(cluster, open_cache, 1, "own").set("key", b"value")
    assert member(cluster, open_cache, 0, "inherited").set("key", b"value")
    assert cluster.json("cache", "leave", "--head", 0)["cache"]["passed_on"] == 1
    cluster.agents[0].stop()
    names = {row["name"] for row in cluster.json("namespace", "list")["namespaces"] if row["values"]}
    assert len(names) == 2
    if names != {"own", "inherited"}:
        pytest.fail(f"the names are {names}")
