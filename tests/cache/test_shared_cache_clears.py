"""What a shared cache's `clear` answers is true, and nothing else clears it."""

import os
import signal
import time

import pytest

from faults import dead, paused
from harness import pause, wait_until, watch
from sharing import spawn_member, start_members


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
        pause(keeper := wait_until(holder.stats).keeper_pid)  # or it would pass the epoch on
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

    def epochs_made():
        cache.set("other", b"")
        return sum(
            (line["op"], line.get("area")) == ("cas", "clear-epochs") for line in cluster.log("--device", 1)
        )

    time.sleep(4.3)  # so that an epoch from the clock would be higher, whatever its random part
    before = epochs_made()
    with dead(cluster.devices[0]):
        with dead(cluster.devices[1]):
            cluster.devices[1].wipe_memory()
        wait_until(lambda: epochs_made() > before)
    wait_until(lambda: cache.get("key") == b"value")


def test_a_namespace_that_is_first_used_in_a_rolling_restart_keeps_its_values(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    with dead(cluster.devices[1]):
        cache = open_cache(cluster, shared=True, timeout=3)
        assert not cache.exists("key")
    cluster.wait_attached()
    with dead(cluster.devices[0]):
        wait_until(lambda: cache.set("key", b"value"))
    wait_until(lambda: cache.delete("other") is False)  # for which every device must have one epoch
    wait_until(lambda: cache.get("key") == b"value")


@pytest.mark.xfail(reason="their names give the same place among the epochs", raises=AssertionError)
def test_a_clear_spares_every_other_namespace(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cleared, other = (open_cache(cluster, shared=True, namespace=name) for name in ("n624", "n961"))
    wait_until(lambda: other.set("key", b"value"))
    wait_until(cleared.clear)
    assert other.get("key") == b"value"


@pytest.mark.xfail(reason="the set begins a second epoch, and the first wins", raises=AssertionError)
def test_a_value_that_is_set_on_a_blank_device_outlasts_the_return_of_an_older_one(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cache = open_cache(cluster, shared=True, timeout=3)
    wait_until(cache.clear)
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    cluster.device_daemon(1).start()
    cluster.wait_attached()
    with dead(cluster.devices[0]):
        wait_until(lambda: cache.set("key", b"value"))
    wait_until(lambda: cache.delete("other") is False)  # for which every device must have one epoch
    assert watch(lambda: cache.get("key") == b"value", 2)
