"""A cache gets the room that is there for it, where it wants it."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import BLOCK, wait_until, watch
from keepers import keeper_paused, log_of, restart_keeper
from sharing import start_members, start_sharing
from wiretap import Wiretap

PAGE = bytes(BLOCK)


def held(cluster):
    return [device["total"] - device["free"] for device in cluster.status()["devices"]]


def test_a_short_stall_divides_no_group(configure, open_cache):
    cluster = start_members(configure, hosts=1, devices=2)
    cache = open_cache(cluster)
    assert all(cache.set_many({"first": PAGE}, group="prompt"))
    wait_until(lambda: sum(held(cluster)) == 1)
    home = cluster.devices[held(cluster).index(1)]
    for turn in range(3):
        home.pause()
        (back := threading.Timer(0.06, home.resume)).start()
        assert all(cache.set_many({str(turn): PAGE}, group="prompt"))
        back.join()
    wait_until(lambda: sum(held(cluster)) == 4)
    assert 0 in held(cluster)


def test_a_full_cache_evicts_nothing_once_its_keeper_has_a_new_device(configure, open_cache):
    cluster = start_members(configure, hosts=1, size="8MiB", transport="tcp")
    cache = open_cache(cluster)
    assert all(cache.set_many(dict.fromkeys("abcd", PAGE)))
    with keeper_paused(cache):  # so that it can claim there as soon as it hears
        cluster.tenure("device", "add", "--size", "64MiB", check=False)
        cluster.device_daemon(1).start()
        cluster.connect().claim(1, wait=True, timeout=60).release()
    port = int(cluster.config["device"][1]["address"].rpartition(":")[2])
    keeper = cache.stats().keeper_pid

    def has_dialled():
        with open("/proc/net/tcp") as table:
            sockets = {
                f"socket:[{row[9]}]" for row in map(str.split, table) if row[2].endswith(f":{port:04X}")
            }
        return any(
            os.path.basename(os.path.realpath(fd)) in sockets for fd in os.scandir(f"/proc/{keeper}/fd")
        )

    # A dial is the earliest sign that it has heard, but it may not dial until it claims.
    wait_until(lambda: has_dialled() or cache.stats().capacity > 4 * BLOCK)
    assert cache.set("e", PAGE) and all(cache.exists_many([*"abcd"]))


def test_a_large_set_waits_for_as_long_as_blocks_keep_coming(configure, open_cache):
    cluster = start_members(configure, hosts=2, size="128MiB")
    cache, worker = open_cache(cluster), cluster.connect(1)
    claims = [worker.claim(1, wait=True, timeout=30) for _ in range(64)]
    with ThreadPoolExecutor(1) as pool:
        stored = pool.submit(cache.set, "large", bytes(16 * BLOCK))
        while claims and not stored.done():
            claims.pop().release()
            time.sleep(0.2)
        assert stored.result()


def test_a_tiny_timeout_cuts_no_claim_short(configure, open_cache):
    """After a claim that timed out, the keeper would make none for anybody's set until its next tick."""
    cluster = configure(hosts=1, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        patient = open_cache(start_sharing(cluster))
        hasty = open_cache(cluster, timeout=tap.delay)

        def has_grown():
            hasty.set("key", b"value")
            return (stats := patient.stats()) and stats.claimed_bytes > 0

        with tap.condition("slow", "worker"):
            wait_until(has_grown)


def test_a_device_that_is_too_slow_for_one_user_still_takes_a_patient_ones_set(configure, open_cache):
    cluster, bulk = configure(hosts=1, transport="tcp"), 1
    with contextlib.closing(Wiretap(cluster)) as tap, ThreadPoolExecutor() as pool:
        patient = open_cache(start_sharing(cluster), timeout=600)
        hasty = open_cache(cluster, timeout=0.5)
        assert patient.set("key", b"old")
        with tap.condition("no replies", "worker", 0, bulk):  # so claims are granted, but probes wait
            wait_until(lambda: not hasty.set("hasty", b"value") and "no room" in log_of(cluster))
            stored = pool.submit(patient.set, "key", b"new")
            watch(stored.done, 1)
        assert stored.result()


def test_a_set_that_times_out_fails_none_with_a_longer_timeout(one_cluster, open_cache):
    patient, hasty = open_cache(one_cluster, timeout=600), open_cache(one_cluster, timeout=0.1)
    assert patient.set("first", b"value")
    with ThreadPoolExecutor() as pool, keeper_paused(patient):
        assert not hasty.set("hasty", b"value")
        stored = pool.submit(patient.set, "patient", b"value")
        watch(stored.done, 1)
    assert stored.result()


def test_a_failed_dial_hides_no_value_of_a_keeper_that_the_process_has_greeted(one_cluster, open_cache):
    other, user = open_cache(one_cluster), one_cluster.spawn_worker(0)
    assert other.set("key", b"value")
    user.execute(f"import tenure.cache\ncache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=60)")
    with keeper_paused(other):  # so it does not make the socket again
        (one_cluster.runtime / "host-0.cache.sock").unlink()
        assert user.execute("result = not cache.set('new', b'value') and cache.get('key') == b'value'")


@pytest.mark.parametrize("shared", [False, True])
def test_the_first_sets_after_a_keepers_restart_are_stored(configure, open_cache, shared):
    """Their process was paused, so it has yet to notice the restart."""
    cluster = start_members(configure, hosts=1)
    other, user = open_cache(cluster), cluster.spawn_worker(0)
    assert user.execute(f"""
import tenure.cache
cache = tenure.cache.Cache({str(cluster.dir)!r}, 0, timeout=60, shared={shared})
result = cache.set("first", b"value")
""")
    for _ in range(3):
        user.pause()
        restart_keeper(cluster, other)
        user.begin("result = cache.set_many({'a': b'1', 'b': b'2'})")
        user.resume()
        assert user.finish() == [True, True]


def test_a_cache_at_its_quota_evicts_though_the_refusal_comes_late(configure, open_cache):
    cluster = configure(hosts=1, devices=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster).tenure("quota", 0, "8MiB")
        patient, cache = open_cache(cluster), open_cache(cluster, timeout=1)
        for key in "abcd":
            wait_until(lambda key=key: patient.set(key, PAGE))
        tap.delay = 0.15
        with tap.condition("slow", "worker"):
            wait_until(lambda: cache.set("key", b"value"), timeout=60)


def test_a_cache_in_a_full_pool_evicts_though_the_refusal_comes_late(configure, open_cache):
    cluster = configure(devices=2, size=128 * BLOCK, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        patient, cache = open_cache(start_sharing(cluster)), open_cache(cluster, timeout=1)
        for key in "abcd":
            wait_until(lambda key=key: patient.set(key, PAGE))
        rival, claims = cluster.connect(1), []
        with contextlib.suppress(tenure.Refused):
            while True:
                claims.append(rival.claim(1))
        tap.delay = 0.15
        with tap.condition("slow", "worker"):
            wait_until(lambda: cache.set("key", b"value"), timeout=60)
