"""Restarts, outages and other users' troubles cost the cache no value."""

import fcntl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_cache_faults import LARGE, WRITING, freeze, restart_keeper
from test_cache_upkeep import stop_keeper
from values import spawn_user, value_of

import tenure
from harness import BLOCK, TENURE, wait_until
from wiretap import *  # noqa: F403


def test_sets_at_the_start_of_an_outage_evict_nothing_in_an_empty_pool(daemons, open_cache):
    patient, cache = open_cache(daemons), open_cache(daemons, timeout=1)
    assert all(patient.set_many((key, value_of(key, BLOCK)) for key in "abcd"))
    daemons.devices[0].pause()
    try:
        cache.set_many((key, bytes(BLOCK)) for key in "wxyz")
    finally:
        daemons.devices[0].resume()
    wait_until(lambda: all(patient.get(key) == value_of(key, BLOCK) for key in "abcd"))


def test_a_patient_set_waits_out_an_outage_and_holds_up_nobody(daemons, open_cache):
    patient, cache = open_cache(daemons, timeout=600), open_cache(daemons, timeout=1)
    assert patient.set("key", bytes(BLOCK))
    with ThreadPoolExecutor() as threads:
        daemons.devices[0].pause()
        try:
            stored = threads.submit(patient.set, "other", bytes(BLOCK))
            wait_until(lambda: "key" not in cache)
        finally:
            daemons.devices[0].resume()
        assert stored.result()


def test_a_paused_writer_loses_its_room_to_a_set_that_finds_no_other(one_cluster, open_cache):
    cache, writer = open_cache(one_cluster, capacity=LARGE), spawn_user(one_cluster)
    assert cache.set("evicted", bytes(LARGE))
    freeze(one_cluster, writer, f"cache.set('late', b'L' * {LARGE})", WRITING)
    wait_until(lambda: cache.set("new", value_of("new", LARGE)))
    writer.resume()
    assert writer.finish() is False
    assert cache.get_many(["new", "late"]) == [value_of("new", LARGE), None]


def test_a_restart_of_the_keeper_does_not_cut_a_namespace_to_its_smallest_capacity(one_cluster, open_cache):
    large = one_cluster.spawn_worker()
    large.execute(
        f"cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, capacity={4 * BLOCK}, timeout=20)"
    )
    cache = open_cache(one_cluster, capacity=BLOCK)
    assert all(cache.set_many((key, bytes(BLOCK)) for key in "abcd"))
    large.pause()
    restart_keeper(one_cluster, cache)
    time.sleep(3)  # longer than a keeper waits for its users to come back
    large.resume()
    assert all(cache.exists_many(list("abcd")))


def test_empty_values_outlast_a_restart_of_the_keeper(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"")
    restart_keeper(one_cluster, cache)
    assert cache.get("key") == b""


def test_a_stopping_keeper_waits_for_room_in_its_hosts_inbox(one_cluster, open_cache):
    cache, giver = open_cache(one_cluster), one_cluster.connect(1)
    assert cache.set("key", b"value")
    with pytest.raises(tenure.Refused, match="256 offers"):
        while True:
            giver.claim(1).give(0, "backlog", lifetime=600)
    ended = stop_keeper(cache)
    time.sleep(1)
    one_cluster.connect(0).accept("backlog").release()
    ended()
    assert open_cache(one_cluster).get("key") == b"value"


@pytest.mark.release_only
def test_a_short_stall_in_the_middle_of_the_next_keepers_accept_costs_no_value(tapped, open_cache):
    cluster, tap = tapped()
    cache = open_cache(cluster)
    assert cache.set("key", b"value")
    stop_keeper(cache)()
    trap = tap.trap("worker", "load", skip=2)  # its first probe has been answered
    keeper = subprocess.Popen([TENURE, "cache", "--dir", cluster.dir, "--head", "0"])
    try:
        trap.wait()
        cluster.devices[0].pause()
        trap.let_go()
        time.sleep(3.5)
        cluster.devices[0].resume()
        assert open_cache(cluster).get("key") == b"value"
    finally:
        keeper.kill()
        keeper.wait()


@pytest.mark.release_only
def test_a_user_takes_no_slot_until_the_keeper_has_one(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    stop_keeper(cache)()
    user = one_cluster.spawn_worker()
    with (one_cluster.runtime / "host-0.cache.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # so that no keeper can start
        workers = [one_cluster.connect() for _ in range(30)]
        user.begin(f"cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20)")
        time.sleep(1)
        workers.append(one_cluster.connect(timeout=5))  # the last slot
    for worker in workers:
        worker.close()
    user.finish()
    wait_until(lambda: user.execute("result = cache.get('key') == b'value'"))
    open_cache(one_cluster)  # which ends the keeper afterwards


@pytest.mark.parametrize("call", ["get_many(['a', 'b'])", "set_many(dict.fromkeys('ab', b'new'))"])
def test_ctrl_c_ends_a_batch_that_waits_for_a_device(daemons, open_cache, call):
    cache, user = open_cache(daemons), spawn_user(daemons, timeout=600)
    assert all(cache.set_many(dict.fromkeys("abc", b"old")))
    daemons.devices[0].pause()
    try:
        user.begin(f"""
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    cache.{call}
    result = False
except KeyboardInterrupt:
    result = True
open({str(daemons.dir / "ended")!r}, "w").close()
""")
        wait_until((daemons.dir / "ended").exists)
    finally:
        daemons.devices[0].resume()
    assert user.finish()
    wait_until(lambda: cache.get("c") == b"old")


def test_a_patient_set_on_a_banned_host_does_not_wait(one_cluster, open_cache):
    cache = open_cache(one_cluster, timeout=200)
    one_cluster.tenure("ban", 0)
    began = time.monotonic()
    assert not cache.set("key", b"value")
    assert time.monotonic() - began < 60  # not half of its timeout
