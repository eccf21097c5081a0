"""The keeper wipes deleted values, has no more room made than it needs, and says why a set got none."""

import os
import signal
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOCK, wait_until, watch
from keepers import first_block, index_of, keeper_paused, stop_keeper
from sharing import WAITS_FOR_HOLDERS, start_members


@pytest.mark.quiet
def test_a_deleted_value_cannot_be_loaded_by_its_address_for_long(one_cluster, open_cache):
    cache, worker = open_cache(one_cluster), one_cluster.connect(0)
    assert cache.set("deleted", b"a secret") and cache.set("kept", b"value") and cache.delete("deleted")
    wait_until(lambda: b"a secret" not in worker.load(first_block(one_cluster) * BLOCK, BLOCK), timeout=1)
    assert cache.get("kept") == b"value"


@pytest.mark.release_only
@pytest.mark.xfail(reason="the keeper wipes, and no delete waits for it", raises=pytest.fail.Exception)
def test_a_deleted_value_cannot_be_loaded_by_its_address_at_all(one_cluster, open_cache):
    cache, worker = open_cache(one_cluster), one_cluster.connect(0)
    assert cache.set("deleted", b"a secret") and cache.set("kept", b"value")
    with keeper_paused(cache):
        assert cache.delete("deleted")
        if b"a secret" in worker.load(first_block(one_cluster) * BLOCK, BLOCK):
            pytest.fail("it is still there")


def test_the_next_keeper_wipes_what_the_last_had_no_time_for(one_cluster, open_cache):
    cache, worker = open_cache(one_cluster), one_cluster.connect(0)
    assert cache.set("deleted", b"a secret" * 200_000) and cache.set("kept", b"value")
    keeper = cache.stats().keeper_pid
    with keeper_paused(cache):
        assert cache.delete("deleted")
        os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: (stats := cache.stats()) and stats.keeper_pid != keeper)
    wait_until(lambda: b"a secret" not in worker.load(first_block(one_cluster) * BLOCK, BLOCK))
    assert cache.get("kept") == b"value"


def test_a_value_that_another_host_has_cleared_is_wiped(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    holder = open_cache(cluster, shared=True)
    assert holder.set("cleared", b"a secret")
    assert open_cache(cluster).set("kept", b"value") and open_cache(cluster, 1, shared=True).clear()
    assert holder.set("later", b"value")
    worker = cluster.connect(0)
    wait_until(lambda: b"a secret" not in worker.load(first_block(cluster) * BLOCK, BLOCK), timeout=10)
    assert holder.get("later") == b"value"


def inherit_while_a_device_is_away(configure, open_cache, clears):
    """Of two namespaces, of which the last that is returned has been cleared so often."""
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 1)
    leaver, heir = (open_cache(cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS) for head in range(2))
    kept = open_cache(cluster, shared=True, namespace="kept", timeout=WAITS_FOR_HOLDERS)
    assert all(kept.clear() for _ in range(clears))
    assert kept.set("key", b"value") and leaver.set("key", b"a secret")
    assert heir.set("own", b"value")
    cluster.devices[1].stop()
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: heir.stats().values == 3)
    cluster.devices[1].start()
    return leaver, heir, kept


def test_a_cleared_value_goes_though_it_was_inherited_while_a_device_was_away(configure, open_cache):
    leaver, heir, kept = inherit_while_a_device_is_away(configure, open_cache, clears=1)
    # A clear fails until the device is back.
    wait_until(lambda: leaver.clear() and heir.stats().values == 1)
    assert kept.get("key") == b"value"


@pytest.mark.release_only
def test_it_goes_though_another_namespace_was_cleared_often(configure, open_cache):
    leaver, heir, _ = inherit_while_a_device_is_away(configure, open_cache, clears=300)
    wait_until(leaver.clear)
    if not watch(lambda: heir.stats().values == 1, 5):
        pytest.fail("it is still there")


@pytest.mark.release_only
def test_stats_after_a_clear_keep_no_other_user_waiting(one_cluster, open_cache):
    cache, hello, stats = open_cache(one_cluster), 1, 2
    assert all(cache.set_many([(str(key), b"value") for key in range(50_000)]))
    with index_of(one_cluster).open("rb") as file:
        index = file.read(24)[16:]
    asker, other = (socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(2))

    def send(user, verb):
        user.send(struct.pack("<II8sQ16x", 2, verb, index, 1))

    def values_told(user):
        return struct.unpack_from("<Q", user.recv(4096))[0]

    with asker, other:
        for user in asker, other:
            user.connect(str(one_cluster.runtime / "host-0.cache.sock"))
            send(user, stats)
            assert values_told(user) == 50_000
        with keeper_paused(cache):
            assert cache.clear()
            send(asker, stats)
            send(other, hello)
        assert values_told(other) > 0 and values_told(asker) == 0


def test_the_keepers_log_says_once_why_a_set_was_refused(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=BLOCK)
    assert not any(cache.set("large", bytes(2 * BLOCK)) for _ in range(2))
    stop_keeper(cache)()  # only its exit waits for the log
    assert (one_cluster.runtime / "host-0.cache.log").read_text().count("its namespace's capacity") == 1


def test_a_large_set_has_little_more_than_its_own_room_made(configure, open_cache):
    cluster = configure(hosts=2, size="1GiB").start()
    cache, rival = open_cache(cluster), cluster.connect(1, cache=True)
    claims = [rival.claim(1, wait=True, timeout=30) for _ in range(512)]
    requests = rival.release_requests()

    def given_up():
        if request := requests.get(timeout=0.01):
            for _ in range(request.amount):
                claims.pop().release()
        return 512 - len(claims)

    with ThreadPoolExecutor(1) as pool:
        stored = pool.submit(wait_until, lambda: cache.set("large", bytes(96 * BLOCK)))
        while not stored.done():
            given_up()
    assert stored.result() and not watch(lambda: given_up() > 96 + 24, 1), given_up()
