"""A value that a live member holds is found by the others, whatever becomes of other copies and of hints."""

import collections
import contextlib
import hashlib
import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import dead, paused
from harness import wait_until, watch
from keepers import keeper_paused
from sharing import WAITS_FOR_HOLDERS, first_host_no_member, spawn_member, start_members, start_sharing
from values import KIB, MIB
from wiretap import LETTERS, OPS, Link, Wiretap

PREFIX = hashlib.blake2b(b"default", digest_size=16).digest() + bytes(8)  # of a key, as it is hashed
KEYS = [f"key-{number}" for number in range(32)]


def set_all(cache):
    assert all(cache.set_many(dict.fromkeys(KEYS, b"value")))


def hits(cache):
    """One at a time, since a key in a batch is also sought where its neighbours lie."""
    return sum(cache.get(key) == b"value" for key in KEYS)


def evict(cluster, head, cache):
    assert cache.set(f"large-{head}", bytes(2 * MIB))


def fence(cluster, head, cache):
    cluster.tenure("fence", head)


def kill_keeper(cluster, head, cache):
    keeper = cache.stats().keeper_pid
    cache.close()
    os.kill(keeper, signal.SIGKILL)


@pytest.fixture
def open_member(open_cache):
    return lambda cluster, head: open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, capacity=2 * MIB)


@pytest.mark.parametrize("end", [evict, fence, kill_keeper])
def test_the_end_of_a_second_copy_does_not_hide_the_first(configure, open_member, end):
    cluster = start_members(configure)
    first, second, asker = (open_member(cluster, head) for head in range(3))
    set_all(first)
    set_all(second)
    end(cluster, 1, second)
    assert hits(asker) == len(KEYS) and asker.where_many(KEYS) == [0] * len(KEYS)


def test_the_last_of_more_copies_than_a_key_has_hints_is_found(configure, open_member):
    cluster = start_members(configure, hosts=6)
    caches = [open_member(cluster, head) for head in range(6)]
    for cache in caches:
        set_all(cache)
    for head in (0, 1, 2, 3, 5):
        evict(cluster, head, caches[head])
    assert hits(caches[0]) == len(KEYS)
    wait_until(lambda: caches[0].where_many(KEYS) == [4] * len(KEYS))
    assert hits(caches[0]) == len(KEYS)


@pytest.fixture
def tapped(configure):
    cluster = configure(hosts=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        yield start_sharing(cluster), tap


def test_sets_that_are_under_way_as_a_device_is_added_are_found(tapped, open_member):
    cluster, tap = tapped
    holder, asker = (open_member(cluster, head) for head in range(2))
    assert all(holder.set_many((f"earlier-{key}", b"") for key in KEYS))
    setter = spawn_member(cluster, 0, WAITS_FOR_HOLDERS)
    store = tap.trap("worker", "store", head=0, least=20 * KIB)
    setter.begin(f"result = cache.set_many({{'slow': bytes({20 * KIB})}} | dict.fromkeys({KEYS}, b'value'))")
    store.wait()
    setter.pause()
    store.let_go()
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    cluster.device_daemon(1).start()
    wait_until(lambda: cluster.tenure("log", "--device", 1, check=False).returncode == 0)

    def heads_that_use_its_hints():
        asker.exists_many(KEYS)
        return {line["head"] for line in cluster.log("--device", 1) if line.get("area") == "cache-hints"}

    wait_until(lambda: heads_that_use_its_hints() == {0, 1})
    setter.resume()
    assert all(setter.finish())
    wait_until(lambda: hits(asker) == len(KEYS))


def test_values_whose_setter_dies_before_it_can_publish_them_are_found(tapped, open_member):
    cluster, tap = tapped
    holder, asker = (open_member(cluster, head) for head in range(2))
    assert holder.set("earlier", b"")
    setter = spawn_member(cluster, 0, WAITS_FOR_HOLDERS)
    hints = tap.trap("worker", "cas", head=0, least=24 * len(KEYS))
    setter.begin(f"cache.set_many(dict.fromkeys({KEYS}, b'value'))")
    hints.wait()
    setter.kill()
    assert hits(holder) == len(KEYS)
    wait_until(lambda: hits(asker) == len(KEYS))


def keys_of_one_bucket(count):
    """By docs/formats/cache-sharing.md."""
    buckets = collections.defaultdict(bytearray)
    for number in itertools.count():
        key = b"%d" % number
        bucket = buckets[hashlib.blake2b(PREFIX + key, digest_size=16).digest()[:2]]
        bucket += key + b" "
        if bucket.count(b" ") == count:
            return bytes(bucket).split()
    return None


def test_values_that_overflow_their_bucket_are_found(tapped, open_member):
    holder, asker = (open_member(tapped[0], head) for head in range(2))
    keys = keys_of_one_bucket(17)
    assert all(holder.set(key, key) for key in keys)
    while keys:
        assert [asker.get(key) for key in keys] == keys
        assert [asker.where_many([key]) for key in keys] == [[0]] * len(keys)
        assert holder.delete(keys.pop(0))


def test_only_a_holder_clears_its_hints_so_a_late_miss_hides_no_new_value(configure, open_member):
    def changes_by(head):
        log = cluster.log("--head", head)
        return sum((line["op"], line.get("area")) == ("cas", "cache-hints") for line in log)

    cluster = start_members(configure, hosts=2)
    holder, asker = (open_member(cluster, head) for head in range(2))
    wait_until(lambda: changes_by(1))  # its keeper says that its hints are in place
    set_all(holder)
    os.kill(holder.stats().keeper_pid, signal.SIGKILL)
    wait_until(lambda: holder.set("next", b"") and asker.exists("next"))
    assert hits(asker) == 0
    wait_until(lambda: asker.where_many(KEYS) == [None] * len(KEYS))
    assert changes_by(0) > 1 and changes_by(1) == 1


def test_values_that_were_asked_for_while_their_holder_was_no_member_are_found(configure, open_member):
    cluster = start_members(configure, hosts=2)
    holder, asker = (open_member(cluster, head) for head in range(2))
    set_all(holder)
    with first_host_no_member(cluster):
        wait_until(lambda: hits(asker) == 0)
    wait_until(lambda: hits(asker) == len(KEYS))


@pytest.mark.parametrize("late", [0, 1], ids=["holder", "asker"])
def test_gets_go_on_hitting_while_one_host_has_yet_to_hear_of_a_removal(configure, open_member, late):
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 0)
    holder, asker = (open_member(cluster, head) for head in range(2))
    set_all(holder)
    with paused(cluster.agents[late]):
        cluster.tenure("device", "remove", 0)
        assert not watch(lambda: hits(asker) < len(KEYS), 30)


def test_values_whose_hints_lie_on_a_dead_device_are_found(configure, open_member):
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 1)
    holder, asker = (open_member(cluster, head) for head in range(2))
    set_all(holder)
    with dead(cluster.devices[1]):
        assert hits(asker) == len(KEYS)


def test_a_host_that_has_not_heard_of_a_new_device_finds_the_values_on_the_others(configure, open_member):
    cluster = start_members(configure, hosts=2)
    holder, asker = (open_member(cluster, head) for head in range(2))
    assert holder.set("earlier", b"value") and asker.exists("earlier")  # its block has room for the rest
    with paused(cluster.agents[1]):
        cluster.tenure("device", "add", "--size", "1GiB", check=False)
        cluster.device_daemon(1).start()
        wait_until(lambda: cluster.tenure("log", "--device", 1, check=False).returncode == 0)
        wait_until(lambda: any(line.get("area") == "cache-hints" for line in cluster.log("--device", 1)))
        assert all(holder.set(key, b"value") for key in KEYS)
        wait_until(lambda: hits(asker) == len(KEYS))


def test_running_programs_forget_a_device_whose_addition_is_undone(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    holder, file = open_cache(cluster, shared=True, timeout=5), cluster.dir / "cluster.toml"
    before = file.read_text()
    wait_until(lambda: holder.delete("absent") is False)
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    wait_until(lambda: holder.delete("absent") is None)
    file.write_text(before)
    for agent in cluster.agents:
        agent.restart()
    wait_until(lambda: holder.delete("absent") is False and holder.clear())
    wait_until(lambda: all(holder.set_many(dict.fromkeys(KEYS, b"value"))))
    asker = open_cache(cluster, 1, WAITS_FOR_HOLDERS, shared=True)
    assert hits(asker) == len(KEYS)


def test_a_host_that_has_not_heard_of_a_new_device_vouches_for_no_delete(configure, open_member):
    """A keeper that is being restarted may have its values there."""
    cluster = start_members(configure, hosts=2)
    asker = open_member(cluster, 1)
    wait_until(lambda: asker.delete("key") is False)
    with paused(cluster.agents[1]):
        cluster.tenure("device", "add", "--size", "1GiB", check=False)
        cluster.device_daemon(1).start()
        wait_until(lambda: asker.delete("key") is None)
    wait_until(lambda: asker.delete("key") is False)


def test_the_values_of_a_host_that_is_cut_off_from_one_device_are_found(configure, open_cache):
    cluster = configure(hosts=2, devices=2, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        asker = open_cache(start_sharing(cluster), 1, WAITS_FOR_HOLDERS, shared=True)
        with tap.condition("no requests", "worker", 0):
            holder = open_cache(cluster, 0, shared=True)
            wait_until(lambda: all(holder.set_many(dict.fromkeys(KEYS, b"value"))), timeout=120)
            hits(asker)  # which sees the holder on the other device's roll
            assert hits(asker) == len(KEYS)
            for key in KEYS[:8]:  # some of which have their hints on the device that lacks the holder
                with dead(cluster.devices[1]):
                    asker.exists(key)
                wait_until(lambda key=key: asker.exists(key))


@pytest.mark.parametrize("knows_holder", [True, False])
def test_values_hit_while_their_hints_come_to_a_device_that_is_in_reach_again(
    configure, open_cache, monkeypatch, knows_holder
):
    def outrace_hints(link, frame, forward=Link._forward):
        """So each try to publish them fails, and the link still carries asks."""
        if (link.purpose, link.head, frame[4]) == (LETTERS, 0, OPS["cas"]) and len(frame) > 1024:
            frame = bytearray(frame)
            frame[16::24] = b"\xff" * len(frame[16::24])  # a byte of each expected word
        forward(link, frame)

    def has_listened():
        return any(
            (line["op"], line.get("worker")) == ("listen", "cache-keeper")
            for line in cluster.log("--device", 0, "--head", 0)
        )

    cluster, keys = configure(hosts=2, devices=2, transport="tcp"), [f"key-{n}" for n in range(512)]
    with contextlib.closing(Wiretap(cluster)) as tap:
        asker = open_cache(start_sharing(cluster), 1, WAITS_FOR_HOLDERS, shared=True)
        with tap.condition("no requests", "worker", 0):
            holder = open_cache(cluster, 0, shared=True)
            wait_until(lambda: all(holder.set_many(dict.fromkeys(keys, b"value"))), timeout=120)
            if knows_holder:  # though its first key's hint belongs on the device that lacks the holder
                wait_until(lambda: all(map(asker.exists, sorted(keys, key=hint_device))))
            monkeypatch.setattr(Link, "_forward", outrace_hints)
        wait_until(has_listened, timeout=120)
        assert not watch(lambda: not all(map(asker.exists, keys)), 3)


def hint_device(key):
    """Of two, by docs/formats/cache-sharing.md."""

    def mix(bits):
        for factor in 0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53:
            bits = (bits ^ bits >> 33) * factor % 2**64
        return bits ^ bits >> 33

    first = int.from_bytes(hashlib.blake2b(PREFIX + key.encode(), digest_size=16).digest()[:8], "little")
    return max(range(2), key=lambda device: mix(first + device))


def test_values_hit_before_their_keeper_has_told_a_restarted_device_of_them(configure, open_cache):
    cluster = start_members(configure, hosts=2, devices=2)
    cluster.tenure("device", "drain", 1)  # so it has only hints
    holder, reader = (open_cache(cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS) for head in range(2))
    assert holder.set("first", b"value") and reader.get("first") == b"value"
    keys = [f"key-{number}" for number in range(32)]
    cluster.devices[1].stop()
    assert all(holder.set_many(dict.fromkeys(keys, b"value")))
    with ThreadPoolExecutor() as threads:
        with keeper_paused(holder):
            cluster.devices[1].start()
            time.sleep(1)  # in which the reader reaches it again
            got = threads.map(reader.get, keys)
            time.sleep(0.5)
        assert [*got] == [b"value"] * len(keys)
