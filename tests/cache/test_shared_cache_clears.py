"""What a shared cache's `clear` answers is true, and nothing else clears it."""

import os
import signal
import time

import pytest

from faults import dead, paused
from harness import pause, wait_until, watch
from keepers import keeper_paused, stop_keeper
from sharing import WAITS_FOR_HOLDERS, first_host_no_member, spawn_member, start_members

SLICE = 8192  # entries, as docs/formats/cache-sharing.md says


def test_an_idle_process_clears_within_the_default_timeout(configure, open_cache):
    cache = open_cache(start_members(configure, hosts=1), shared=True, timeout=1)
    wait_until(lambda: cache.set("key", b"value"))
    for _ in range(6):
        time.sleep(0.3)  # in which the library's thread falls asleep
        assert cache.clear()


def test_a_delete_finds_a_value_that_was_set_after_a_clear_that_reached_one_device(configure, open_cache):
    def count_letters():
        return sum(line["op"] == "letter" for line in cluster.log("--head", 1))

    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 0)
    holder = open_cache(cluster, shared=True, timeout=1)
    open_cache(cluster, 1, shared=True)
    deleter = spawn_member(cluster, 1)
    keys = [f"key-{number}" for number in range(32)]
    wait_until(lambda: holder.set("first", b""))
    for key in keys:  # until one whose hint lies on the first device, so that a call needs no other
        before = len(cluster.log("--device", 0, "--head", 1))
        deleter.execute(f"cache.exists({key!r})")
        if any(
            line.get("area") == "cache-hints" for line in cluster.log("--device", 0, "--head", 1)[before:]
        ):
            break
    letters = count_letters()
    with paused(cluster.devices[0]):
        assert not holder.clear()
        wait_until(lambda: holder.set(key, b"value"))
        pause(keeper := wait_until(holder.stats).keeper_pid)
    try:
        deleter.begin(f"result = cache.delete({key!r})")
        wait_until(lambda: count_letters() > letters)
    finally:
        os.kill(keeper, signal.SIGCONT)
    deleted = deleter.finish()
    assert deleted is not False
    assert deleted is None or (holder.get(key), deleter.execute(f"result = cache.get({key!r})")) == (
        None,
        None,
    )


def test_a_blank_device_beside_a_silent_one_clears_nothing(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cluster.tenure("device", "drain", 1)
    cache = open_cache(cluster, shared=True, timeout=1)
    wait_until(lambda: cache.set("key", b"value"))

    def hint_loads():
        cache.set_many(dict.fromkeys(map(str, range(32)), b""))
        lines = cluster.log("--device", 1)
        return sum((line.get("area"), line.get("worker")) == ("cache-hints", "cache-user") for line in lines)

    with dead(cluster.devices[0]):
        with dead(cluster.devices[1]):
            cluster.devices[1].wipe_memory()
        before = hint_loads()
        wait_until(lambda: hint_loads() > before)
    wait_until(lambda: cache.get("key") == b"value")


def test_a_namespace_that_is_first_used_in_a_rolling_restart_keeps_its_values(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    with dead(cluster.devices[1]):
        cache = open_cache(cluster, shared=True, timeout=3)
        assert not cache.exists("key")
    cluster.wait_attached()
    with dead(cluster.devices[0]):
        wait_until(lambda: cache.set("key", b"value"))
    wait_until(lambda: cache.delete("other") is False)  # for which every device must answer
    wait_until(lambda: cache.get("key") == b"value")


def test_a_clear_spares_every_other_namespace(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cleared, other = (open_cache(cluster, shared=True, namespace=name) for name in ("n624", "n961"))
    wait_until(lambda: other.set("key", b"value"))
    wait_until(cleared.clear)
    assert other.get("key") == b"value"


def test_a_value_that_is_set_on_a_blank_device_outlasts_the_return_of_an_older_one(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cache = open_cache(cluster, shared=True, timeout=3)
    wait_until(cache.clear)
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    cluster.device_daemon(1).start()
    cluster.wait_attached()
    with dead(cluster.devices[0]):
        wait_until(lambda: cache.set("key", b"value"))
    wait_until(lambda: cache.delete("other") is False)  # for which every device must answer
    assert watch(lambda: cache.get("key") == b"value", 2)


def test_a_paused_keeper_holds_up_a_clear_until_its_host_is_fenced(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    holder, clearer = open_cache(cluster, shared=True), open_cache(cluster, 1, shared=True, timeout=1)
    assert holder.set("key", b"value")
    with keeper_paused(holder):
        assert not clearer.clear()
        cluster.tenure("fence", 0)
        wait_until(clearer.clear)
        assert (holder.get("key"), holder.exists("key"), clearer.get("key")) == (None, False, None)
    wait_until(lambda: holder.set("later", b"value") and clearer.get("later") == b"value")
    assert (holder.get("key"), clearer.get("key")) == (None, None)


@pytest.mark.release_only
def test_a_former_members_keeper_holds_up_no_clear(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    holder, clearer = open_cache(cluster, shared=True), open_cache(cluster, 1, shared=True, timeout=1)
    private = open_cache(cluster)
    assert holder.set("key", b"value")
    wait_until(clearer.clear)
    assert holder.set("key", b"value") and private.set("key", b"private")
    with first_host_no_member(cluster):
        wait_until(lambda: holder.get("key") is None)
        assert watch(clearer.clear, 5)
    wait_until(lambda: holder.set("later", b"value") and clearer.get("later") == b"value")
    assert (holder.get("key"), clearer.get("key"), private.get("key")) == (None, None, b"private")


@pytest.mark.release_only
def test_a_former_members_private_cache_serves_through_deletes_in_an_outage(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    holder, eraser = open_cache(cluster, shared=True), open_cache(cluster, 1, shared=True, timeout=1)
    private, keys = open_cache(cluster, timeout=1), [str(number) for number in range(8)]
    assert holder.set("key", b"value") and all(private.set(key, bytes(3 << 20)) for key in keys)
    with first_host_no_member(cluster):
        wait_until(lambda: holder.get("key") is None)
        cluster.devices[1].pause()
        assert not watch(lambda: eraser.delete("key") or private.stats() is None, 6)
        cluster.devices[1].resume()
        wait_until(lambda: eraser.delete("key") is False)
        wait_until(lambda: all(private.exists_many(keys)))


def test_a_clear_waits_for_the_next_keeper(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    holder, hasty = open_cache(cluster, shared=True), open_cache(cluster, 1, shared=True, timeout=1)
    clearer = spawn_member(cluster, 1)
    assert holder.set("key", b"value") and open_cache(cluster, 1, shared=True).set("own", b"value")
    stop_keeper(holder)()
    assert not hasty.clear()
    clearer.begin("result = cache.clear()")
    successor = open_cache(cluster, shared=True)
    assert clearer.finish() and successor.get_many(["key", "own"]) == [None, None]


def test_a_keeper_clears_a_large_index_in_slices(configure, open_cache):
    """So that it answers gets between them."""
    cluster = start_members(configure, hosts=2)
    holder, clearer = (open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True) for head in range(2))
    kept, keys = (
        open_cache(cluster, shared=True, namespace="kept"),
        [str(key) for key in range(2 * SLICE + 1)],
    )
    assert all(holder.set_many(dict.fromkeys(keys, b""))) and kept.set("key", b"value")
    assert clearer.clear()
    assert sum(line["op"] == "letter" for line in cluster.log("--head", 0)) >= 4
    assert holder.stats().values == 1 and kept.get("key") == b"value"
    assert clearer.where_many(keys[-64:]) == [None] * 64


def test_where_many_does_not_name_a_host_whose_keeper_was_killed(configure, open_cache):
    cluster, keys = start_members(configure, hosts=2, devices=2), [f"page-{number}" for number in range(64)]
    holder, router = (open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True) for head in range(2))
    assert all(holder.set_many(dict.fromkeys(keys, b"value"))) and router.where_many(keys) == [0] * len(keys)
    os.kill(holder.stats().keeper_pid, signal.SIGKILL)
    wait_until(lambda: holder.set("later", b"value") and router.where_many(["later"]) == [0])
    assert router.where_many(keys) == [None] * len(keys)
