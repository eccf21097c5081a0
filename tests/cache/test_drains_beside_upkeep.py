"""Drains that meet other planned work: restarts, added devices, other drains and undrains."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time

import pytest

import tenure
from faults import paused
from harness import BLOCK, TENURE, native_env, pause, wait_until, watch
from keepers import keeper_paused, log_of, restart_keeper, stop_keeper
from remote import start_pausable
from sharing import WAITS_FOR_HOLDERS, first_host_no_member, start_members, start_sharing, trap_manifest
from values import KIB, value_of
from wiretap import OPS, Trap, Wiretap

VALUE = value_of("key", 64 * KIB)
HOUR = 3600 * 10**9


def stop_empty_keeper(cache):
    assert cache.set("own", VALUE)  # so it has begun to listen
    cache.delete("own")
    assert cache.stats().values == 0
    stop_keeper(cache)()


def test_a_keeper_that_restarts_with_no_value_or_user_is_an_heir(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver = open_cache(cluster, shared=True, timeout=WAITS_FOR_HOLDERS)
    assert leaver.set("key", VALUE)
    stop_empty_keeper(open_cache(cluster, 1, shared=True))
    assert open_cache(cluster, 1).stats()  # a private one, which starts the next keeper
    cluster.tenure("host", "drain", 0)
    assert leaver.get("key") == VALUE


@pytest.mark.release_only
def test_a_keeper_on_demand_stays_to_be_an_heir(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    assert open_cache(cluster, shared=True).set("key", VALUE)
    open_cache(cluster, 1, shared=True).close()
    time.sleep(12)  # for longer than an unused one stays otherwise
    assert cluster.json("host", "drain", 0)["cache"]["passed_on"] == 1


@pytest.mark.release_only
def test_a_drain_waits_for_an_heir_that_is_between_two_keepers(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    assert leaver.set("key", VALUE) and heir.set("own", VALUE)
    with (cluster.runtime / "host-1.cache.service").open() as service:
        fcntl.flock(service, fcntl.LOCK_EX)  # as a service does that waits for its place
        wait_until(lambda: cluster.status()["offered"] == 1)
        assert cluster.tenure("host", "drain", 0, "--wait", "9s", check=False).returncode == 1
    assert cluster.json("host", "drain", 0)["cache"]["passed_on"] == 1


def test_a_block_that_is_on_its_way_to_a_device_leaves_it_with_that_ones_drain(configure, open_cache):
    cluster = configure(hosts=1, devices=3, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        for device in (0, 2):
            cluster.tenure("device", "drain", device)
        cache = open_cache(cluster)
        assert cache.set("key", VALUE)
        cluster.tenure("device", "undrain", 0)
        copy = tap.trap("worker", "store", least=20 * KIB)
        cluster.tenure("device", "drain", 1, "--wait", "0s", check=False)
        copy.wait()
        cluster.tenure("device", "undrain", 2)
        cluster.tenure("device", "drain", 0, "--wait", "0s", check=False)
        watch(lambda: "moving 0 of" in log_of(cluster), 3)  # unless the copy has timed out
        copy.let_go()
        wait_until(lambda: all(each["free"] == each["total"] for each in cluster.status()["devices"][:2]))
        assert cache.get("key") == VALUE


def test_a_drains_request_that_an_undrain_overtakes_asks_for_nothing(configure, open_cache):
    def posts_the_request(link, frame):
        lifetime = int.from_bytes(frame[-8:], "little") - time.time_ns()
        return frame[4] == OPS["cas"] and 9 * HOUR < lifetime < 11 * HOUR

    cluster = configure(hosts=1, devices=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster).tenure("device", "drain", 1)
        cache = open_cache(cluster)
        assert cache.set("key", VALUE)
        cluster.tenure("device", "undrain", 1)
        tap.traps.append(request := Trap(posts_the_request, 0, 0))
        argv = [TENURE, "device", "drain", "0", "--wait", "10h", "--dir", cluster.dir]
        with start_pausable(argv, env=native_env()) as drain, contextlib.ExitStack() as stack:
            stack.callback(drain.kill)
            request.wait()
            pause(drain.pid)  # or it could give up on the request, and post another before the undrain
            cluster.tenure("device", "undrain", 0)
            request.let_go()
            drain.send_signal(signal.SIGCONT)
            assert drain.wait() == 1
        assert not watch(lambda: cache.stats().evictions, 2)


def test_a_drain_asks_once_every_added_device_has_answered_though_another_is_down(configure):
    cluster = configure(hosts=1, size="64MiB").start()
    worker = cluster.connect(0)
    claim, requests = worker.claim(), worker.release_requests()
    for _ in range(2):
        cluster.tenure("device", "add", "--size", "64MiB", check=False)
    last = cluster.device_daemon(2)
    last.start()
    wait_until(lambda: cluster.status()["devices"][2]["state"] == "serving")
    assert cluster.tenure("device", "drain", 0, "--wait", "1s", check=False).returncode == 1
    assert requests.get(timeout=1) is None
    last.stop()
    argv = [TENURE, "device", "drain", "0", "--wait", "10m", "--dir", cluster.dir]
    with subprocess.Popen(argv, env=native_env(), stderr=subprocess.PIPE) as drain:
        try:
            assert drain.stderr.readline()  # its first word of progress
            cluster.device_daemon(1).start()
            assert requests.get(timeout=60).blocks == claim.blocks
        finally:
            drain.kill()


@pytest.mark.parametrize("has_started", [True, False])
def test_a_drain_waits_for_a_host_that_has_yet_to_hear_of_the_new_device(configure, open_cache, has_started):
    cluster = start_members(configure, hosts=1, size="64MiB")
    cache = open_cache(cluster)
    assert cache.set("key", VALUE)
    cluster.agents[0].stop()
    cluster.tenure("device", "add", "--size", "64MiB", check=False)
    if not has_started:
        assert cluster.tenure("device", "drain", 0, "--wait", "5s", check=False).returncode == 1
    cluster.device_daemon(1).start()
    wait_until(lambda: cluster.status()["devices"][1]["state"] == "serving")
    assert cluster.tenure("device", "drain", 0, "--wait", "5s", check=False).returncode == 1
    cluster.agents[0].start()
    cluster.tenure("device", "drain", 0)
    wait_until(lambda: cache.get("key") == VALUE)  # once this user has heard too


@pytest.mark.release_only
@pytest.mark.parametrize("has_started", [True, False])
def test_sets_evict_nothing_while_a_drains_new_device_has_yet_to_arrive(configure, open_cache, has_started):
    cluster = start_members(configure, hosts=1, size="64MiB")
    cache, values = open_cache(cluster), {key: value_of(key, BLOCK) for key in "abc"}
    assert all(cache.set_many(values))
    cluster.agents[0].stop()
    cluster.tenure("device", "add", "--size", "64MiB", check=False)
    if has_started:
        cluster.device_daemon(1).start()
        wait_until(lambda: cluster.status()["devices"][1]["state"] == "serving")
    cluster.tenure("device", "drain", 0, "--wait", "1s", check=False)
    wait_until(lambda: cluster.status()["devices"][0]["state"] == "draining")
    cache.set_many((key, bytes(BLOCK)) for key in "de")
    assert all(cache.get(key) == value for key, value in values.items())


def test_a_stall_just_after_a_hosts_drain_evicts_nothing(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cache, hasty = open_cache(cluster), open_cache(cluster, timeout=2)
    assert cache.set("first", VALUE)
    cluster.tenure("host", "drain", 0)
    assert not cache.set("refused", VALUE)
    cluster.tenure("quota", 0, "none")
    wait_until(lambda: cache.set("key", VALUE))
    with paused(cluster.devices[0]):
        assert not hasty.set("large", bytes(BLOCK))
    wait_until(lambda: cache.get("key") == VALUE)


@pytest.mark.release_only
@pytest.mark.parametrize("killed", [False, True])
def test_a_drain_waits_for_an_empty_heir_that_is_between_two_keepers(configure, open_cache, killed):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
    assert leaver.set("key", VALUE)
    if killed:
        assert heir.set("own", VALUE)
        cluster.tenure("host", "drain", 1)  # by whose end its keeper has long made itself known
        cluster.tenure("quota", 1, "none")
        pid = heir.stats().keeper_pid
        heir.close()
        os.kill(pid, signal.SIGKILL)
    else:
        stop_empty_keeper(heir)
    wait_until(lambda: not cluster.host(1)["workers"])
    assert cluster.tenure("host", "drain", 0, "--wait", "9s", check=False).returncode == 1
    open_cache(cluster, 1, shared=True)
    assert cluster.json("host", "drain", 0)["cache"]["passed_on"] == 1 + killed


@pytest.mark.release_only
@pytest.mark.parametrize("removed", [False, True])
def test_a_drain_does_not_blame_a_host_that_has_been_drained_or_removed(configure, open_cache, removed):
    cluster = start_members(configure, hosts=2)
    assert open_cache(cluster, shared=True).set("key", VALUE)
    gone = open_cache(cluster, 1, shared=True)
    assert gone.set("own", VALUE)
    cluster.tenure("host", "drain", 1)
    stop_keeper(gone)()
    wait_until(lambda: not cluster.host(1)["workers"])
    if removed:
        cluster.tenure("host", "remove", 1)
    counts = cluster.json("host", "drain", 0, "--wait", "3m")["cache"]
    assert (counts["dropped_without_room"], counts["dropped_out_of_reach"]) == (2, 0)


@pytest.mark.release_only
@pytest.mark.parametrize("has_keeper", [False, True])
def test_a_drain_does_not_blame_a_running_host_that_is_no_longer_a_member(configure, open_cache, has_keeper):
    def is_shut_out():
        try:
            open_cache(cluster, shared=True).close()
        except tenure.Unavailable as error:
            return "no member" in str(error)
        return False

    cluster = start_members(configure, hosts=2)
    assert open_cache(cluster, 1, shared=True).set("key", VALUE)
    former = open_cache(cluster, shared=True)
    assert former.set("own", VALUE)
    cluster.tenure("host", "drain", 0)  # by whose end its keeper has long made itself known
    cluster.tenure("quota", 0, "none")
    if not has_keeper:
        stop_keeper(former)()
    with first_host_no_member(cluster):
        wait_until(is_shut_out)
        counts = cluster.json("host", "drain", 1, "--wait", "3m")["cache"]
    assert (counts["dropped_without_room"], counts["dropped_out_of_reach"]) == (2, 0)


def await_loss(cluster, head):
    """By its keeper's log, since the leaver refills it at once, and a user can learn of a fence first."""
    wait_until(lambda: "[warning] lost " in (cluster.runtime / f"host-{head}.cache.log").read_text())


def await_listening(cluster, open_cache, head):
    """By a set in another namespace, which cannot take the capacity that was just promised to the leaver."""
    cache = open_cache(cluster, head, namespace="other", shared=True, timeout=WAITS_FOR_HOLDERS)
    wait_until(lambda: cache.set("again", b"value"))


@contextlib.contextmanager
def drain_held_after_one_value(cluster, open_cache):
    """Host 1 has taken one of host 0's three values, and the others wait for host 2, which is paused."""
    leaver, small, silent = (
        open_cache(cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS, capacity=blocks * BLOCK)
        for head, blocks in enumerate([8, 2, 8])
    )
    assert small.set("own", bytes(BLOCK)) and silent.set("other", VALUE)
    assert all(leaver.set_many((key, bytes(BLOCK)) for key in "abc"))
    before = leaver.stats().values
    with keeper_paused(silent):
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: leaver.stats().values == before - 1)
        yield leaver, small


@pytest.mark.parametrize("fault", ["fenced", "killed", "gone", "restarted"])
def test_only_what_an_heir_still_holds_counts_as_passed_on(configure, open_cache, fault):
    cluster = start_members(configure)
    with drain_held_after_one_value(cluster, open_cache) as (_, heir):
        pid = heir.stats().keeper_pid
        if fault == "fenced":
            cluster.tenure("fence", 1)
            await_loss(cluster, 1)
        elif fault == "gone":
            pause(pid)  # its capacity ends with its user, and it would take the other values
            heir.close()
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: not cluster.host(1)["workers"])
        elif fault == "restarted":
            restart_keeper(cluster, heir)
        else:
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: (stats := heir.stats()) and stats.keeper_pid != pid)
        if fault != "gone":
            await_listening(cluster, open_cache, 1)
    counts = cluster.json("host", "drain", 0, "--wait", "3m")["cache"]
    lost = 0 if fault == "restarted" else 1
    assert (counts["passed_on"], counts["dropped_out_of_reach"], sum(counts.values())) == (3 - lost, lost, 3)


def test_what_an_heir_loses_after_its_keepers_restart_does_not_count_as_passed_on(configure, open_cache):
    cluster = start_members(configure)
    with drain_held_after_one_value(cluster, open_cache) as (_, heir):
        restart_keeper(cluster, heir)
        cluster.tenure("fence", 1)
        await_loss(cluster, 1)
        await_listening(cluster, open_cache, 1)
    assert cluster.json("host", "drain", 0, "--wait", "3m")["cache"]["passed_on"] == 2


@pytest.mark.release_only
def test_a_drain_counts_the_values_that_a_fence_takes_from_it(configure, open_cache):
    cluster = start_members(configure)
    with drain_held_after_one_value(cluster, open_cache) as (leaver, _):
        cluster.tenure("fence", 0)
        wait_until(lambda: leaver.stats().values == 0)
    counts = cluster.json("host", "drain", 0)["cache"] or {}
    assert sum(counts.values()) == 3


@pytest.mark.release_only
def test_a_value_that_is_deleted_while_its_device_is_away_does_not_count_as_dropped(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    leaver, heir = (open_cache(cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS) for head in range(2))
    hasty = open_cache(cluster, shared=True, timeout=2)
    cluster.tenure("device", "drain", 0)
    assert leaver.set("deleted", bytes(BLOCK))
    cluster.tenure("device", "undrain", 0)
    cluster.devices[1].stop()
    wait_until(lambda: hasty.set("passed on", VALUE))
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    wait_until(lambda: heir.stats().values == 1)  # so the drain has looked at both
    hasty.delete("deleted")
    wait_until(lambda: leaver.stats().values == 0)
    cluster.devices[1].start()
    counts = cluster.json("host", "drain", 0)["cache"]
    assert not counts["dropped_out_of_reach"]


def test_a_keeper_that_restarts_in_its_drain_counts_on(configure, open_cache):
    cluster = start_members(configure)
    with drain_held_after_one_value(cluster, open_cache) as (leaver, _):
        restart_keeper(cluster, leaver)
    counts = cluster.json("host", "drain", 0)["cache"]
    assert counts["passed_on"] == sum(counts.values()) == 3


def test_a_keeper_reports_an_inherited_drain_before_it_releases_a_block(configure, open_cache):
    def is_the_report(link, frame):
        if frame[4] == OPS["store"] and frame.endswith(struct.pack("<2I12xI8x", 1, 1, 3)):
            tap.conditions = [("no requests", "worker", 0, None)]  # so nothing follows on another link
        return bool(tap.conditions)

    cluster = configure(hosts=3, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        private = open_cache(start_sharing(cluster))
        assert private.set("key", bytes(BLOCK))
        with drain_held_after_one_value(cluster, open_cache):
            with (cluster.runtime / "host-0.cache.service").open() as service:
                fcntl.flock(service, fcntl.LOCK_EX)  # so the keeper makes way, and no other starts
                wait_until(lambda: cluster.status()["offered"] == 3)
                assert private.delete("key")  # so the next one has an empty block at once
                tap.traps.append(report := Trap(is_the_report, 0, 0))
            report.wait()
            assert cluster.host(0)["blocks"] == 3


def test_a_drain_that_is_called_off_before_its_cache_has_counted_fails(configure, open_cache):
    cluster = configure(hosts=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
        assert leaver.set("key", VALUE) and heir.set("own", VALUE)
        for _ in range(10):  # it may dial again
            trap_manifest(tap)
        argv = [TENURE, "host", "drain", "0", "--wait", "10m", "--dir", cluster.dir]
        drain = subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, env=native_env())
        with drain, contextlib.ExitStack() as stack:
            stack.callback(drain.kill)
            tap.traps[0].wait()
            wait_until(lambda: cluster.host(0)["blocks"] == 0)
            with keeper_paused(leaver):
                assert not watch(lambda: drain.poll() is not None, 4)
                cluster.tenure("quota", 0, "none")
                assert "ended meanwhile" in drain.communicate(timeout=60)[1] and drain.returncode == 1
