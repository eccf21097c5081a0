"""A shared cache vouches only for whole values, and blames nobody who is healthy."""

import contextlib
import threading
import time
from pathlib import Path

import pytest

import tenure
from faults import dead, paused
from harness import wait_until, watch
from keepers import keeper_paused, stop_keeper
from sharing import first_host_no_member, start_members, start_sharing
from values import MIB, spawn_user
from wiretap import LETTERS, OPS, Link, Wiretap

RUNG = bytes([16])  # a reply's status, as in docs/formats/wire.md


@pytest.mark.parametrize("lost", [0, 1])
def test_no_call_finds_a_value_that_has_lost_its_part_on_one_device(configure, open_cache, lost):
    cluster = start_members(configure, hosts=1, devices=2, size="16MiB")
    cache = open_cache(cluster, shared=True)
    wait_until(lambda: cache.set("key", bytes(10 * MIB)))
    with keeper_paused(cache):
        with dead(cluster.devices[lost]):
            cluster.devices[lost].wipe_memory()
        cluster.wait_attached()
        assert not cache.exists("key") and not cache.touch("key")
        assert cache.get_into("key", bytearray(1)) is None


def test_a_holder_whose_answer_was_only_held_up_is_not_shunned(configure, open_cache, monkeypatch):
    cluster = configure(hosts=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        assert open_cache(cluster, shared=True).set("key", b"value")
        hasty, patient = open_cache(cluster, 1, shared=True, timeout=1), open_cache(cluster, 1, shared=True)
        answered, send = threading.Event(), Link._send

        def note_answer(link, direction, peer, data):
            send(link, direction, peer, data)
            if (direction, link.head, link.purpose, data[4:5]) == ("replies", 1, LETTERS, RUNG):
                answered.set()

        monkeypatch.setattr(Link, "_send", note_answer)
        with tap.condition("no replies", "worker", 0, LETTERS):
            wait_until(
                lambda: not hasty.exists("key") and any(line["op"] == "letter" for line in cluster.log())
            )
        wait_until(answered.is_set)
        assert patient.exists("key")


def rejected_listens(cluster):
    return sum(line["op"] == "listen" for line in cluster.log("--rejected"))


def test_a_banned_hosts_idle_keeper_stops_trying(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    assert open_cache(cluster, shared=True).set("key", b"value")
    cluster.tenure("ban", 0)
    time.sleep(7)  # for a probe, and then two tries
    assert rejected_listens(cluster) < 2


def has_lender(keeper):
    names = []
    for name in Path(f"/proc/{keeper}/task").glob("*/comm"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # that thread has ended
            names.append(name.read_text())
    return "lender\n" in names


def test_a_refused_open_does_not_make_the_keeper_listen(one_cluster, open_cache):
    private = open_cache(one_cluster)
    with pytest.raises(tenure.Unavailable, match="no member"):
        open_cache(one_cluster, shared=True, capacity=2 * MIB)
    assert not has_lender(private.stats().keeper_pid)


@pytest.mark.parametrize("giver", [0, 1])
def test_a_hand_over_to_a_former_keepers_host_holds_up_no_delete(configure, open_cache, giver):
    cluster = start_members(configure, hosts=2)
    cache, reader = (open_cache(cluster, head, shared=True) for head in range(2))
    assert reader.set("key", b"value") and cache.delete("key")
    cluster.connect(giver).claim().give(1, "unrelated", lifetime=600)
    stop_keeper(reader)()
    if not watch(lambda: cache.delete("key") is False, 30):
        pytest.fail("every delete returned None")


def test_an_open_outlasts_devices_that_have_yet_to_follow_its_hosts_admission(
    configure, open_cache, monkeypatch
):
    def opens():
        with contextlib.suppress(tenure.Unavailable):
            return open_cache(cluster, shared=True)

    cluster = configure(hosts=1, transport="tcp")
    monkeypatch.setitem(OPS, "listen", 15)
    with contextlib.closing(Wiretap(cluster)) as tap:
        open_cache(cluster.start())
        user, denial = cluster.spawn_worker(0), tap.trap("worker", "listen", sent=1)
        user.begin(f"""
import tenure.cache
result = tenure.cache.Cache({str(cluster.dir)!r}, 0, shared=True, timeout=200).set("key", b"value")
""")
        wait_until(lambda: rejected_listens(cluster))
        cluster.set_config("host", 0, share_cache=True)
        wait_until(opens)
        denial.let_go()
        assert user.finish()


def test_a_former_members_idle_keeper_stops_trying_until_it_is_a_member_again(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    assert open_cache(cluster, shared=True).set("key", b"value")
    with first_host_no_member(cluster):
        cluster.devices[0].restart()
        wait_until(lambda: rejected_listens(cluster))
        assert not watch(lambda: rejected_listens(cluster) > 1, 30)
    reader = open_cache(cluster, 1, shared=True)
    wait_until(lambda: reader.get("key") == b"value")


def test_an_open_that_no_device_has_answered_makes_the_keeper_listen(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    keeper = spawn_user(cluster).execute("result = cache.stats().keeper_pid")
    with paused(cluster.devices[0]):
        open_cache(cluster, shared=True, timeout=1)
    wait_until(lambda: has_lender(keeper))


def test_a_former_members_next_keeper_is_not_rejected(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    stop_keeper(open_cache(cluster, shared=True))()
    with first_host_no_member(cluster):
        cluster.devices[0].restart()
        open_cache(cluster)
        wait_until(lambda: "no member" in (cluster.runtime / "host-0.cache.log").read_text())
        assert not watch(lambda: rejected_listens(cluster), 1)
