"""A slow or silent part costs a call time, and never an answer. What was erased or replaced stays so."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import dead, paused
from harness import wait_until, watch
from keepers import keeper_paused
from sharing import WAITS_FOR_HOLDERS, HeldGet, spawn_member, start_members, start_sharing
from values import MIB, value_of
from wiretap import LETTERS, OPS, Link, Trap, Wiretap

SIZE = 40 * MIB  # far more than a connection's buffers hold


def test_a_shared_set_that_reaches_no_device_erases_the_earlier_value(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    cache, hasty = open_cache(cluster, shared=True), open_cache(cluster, shared=True, timeout=1)
    assert cache.set_many({"key": b"earlier", "same": b"value"}) == [True, True]
    with dead(cluster.devices[0]):
        assert hasty.set_many({"key": b"later", "same": b"value"}) == [False, False]
    wait_until(lambda: cache.get("same") == b"value")
    assert cache.get("key") is None


@pytest.mark.parametrize("head", [0, 2])
@pytest.mark.parametrize(
    "erase", [lambda cache: cache.delete("key"), lambda cache: cache.clear()], ids=["delete", "clear"]
)
def test_a_transfer_goes_no_further_once_its_value_is_erased(configure, open_cache, tmp_path, head, erase):
    cluster = start_members(configure)
    holder, eraser = (open_cache(cluster, at, shared=True, timeout=WAITS_FOR_HOLDERS) for at in (0, head))
    assert holder.set("key", value_of(1, SIZE))
    held = HeldGet(spawn_member(cluster, 1, WAITS_FOR_HOLDERS), tmp_path / "buffer", "key", SIZE)
    assert erase(eraser)
    with keeper_paused(holder):
        held.allow(SIZE)
        wait_until(lambda: held.arrived().count(0) == SIZE)
    assert held.finish() is None


def test_a_delete_does_not_succeed_while_a_paused_keeper_lends_the_value(configure, open_cache, tmp_path):
    cluster = start_members(configure, hosts=2)
    holder = open_cache(cluster, shared=True)
    assert holder.set("key", value_of(1, SIZE))
    held = HeldGet(spawn_member(cluster, 1, WAITS_FOR_HOLDERS), tmp_path / "buffer", "key", SIZE)
    with keeper_paused(holder):
        assert holder.delete("key") is None
    wait_until(lambda: holder.delete("key") is False)
    assert held.finish() is None


def test_a_get_asks_again_as_often_as_its_letter_is_cut_short(configure, open_cache):
    def has_pass(link, frame):
        return (link.head, frame[4], len(frame)) == (1, OPS["load"], 32) and frame[24] & 3 == 3

    cluster, value = configure(hosts=2, transport="tcp"), value_of(1, 200_000)
    with contextlib.closing(Wiretap(cluster)) as tap, ThreadPoolExecutor(1) as thread:
        start_sharing(cluster)
        holder, asker = (open_cache(cluster, at, shared=True, timeout=WAITS_FOR_HOLDERS) for at in (0, 1))
        assert holder.set("key", value)
        traps, buffer = [Trap(has_pass, 0, 0) for _ in range(3)], bytearray(len(value))
        tap.traps.append(traps[0])
        getting = thread.submit(asker.get_into, "key", buffer)
        for at, trap in enumerate(traps):
            wait_until(lambda trap=trap: trap.sprung.is_set() or getting.done())
            assert not getting.done()
            assert holder.set("key", value) and holder.delete("another") is False  # which recalls the first
            tap.traps.extend(traps[at + 1 : at + 2])
            trap.let_go()
        assert (getting.result(), buffer) == (len(value), value)


def test_a_get_returns_no_bytes_that_failed_their_digest(configure, open_cache, monkeypatch):
    cluster, send, flips = configure(hosts=1, transport="tcp"), Link._send, [b"Value of the key"]

    def flip_once(link, direction, peer, data):
        if direction == "replies" and flips and b"value of the key" in data:
            data = data.replace(b"value of the key", flips.pop())
        send(link, direction, peer, data)

    monkeypatch.setattr(Link, "_send", flip_once)
    with contextlib.closing(Wiretap(cluster)):
        cache = open_cache(cluster.start())
        assert cache.set("key", b"value of the key")
        assert (cache.get("key"), flips) == (b"value of the key", [])


def test_a_get_does_not_blame_the_holder_for_its_own_threads_pause(configure, open_cache):
    cluster, keys = start_members(configure, hosts=2, transport="tcp"), [f"key-{n}" for n in range(20_000)]
    assert all(open_cache(cluster, shared=True).set_many((key, bytes(3000)) for key in keys))
    asker = spawn_member(cluster, 1, timeout=10)
    missed = asker.execute(f"""
import ctypes, threading

def keep_the_gil():
    for _ in range(8):
        time.sleep(0.05)
        ctypes.PyDLL(None).usleep(1_200_000)

buffers, result = [bytearray(3000) for _ in range({len(keys)})], 0
(thread := threading.Thread(target=keep_the_gil)).start()
while thread.is_alive():
    result += cache.get_many_into({keys}, buffers).count(None)
""")
    assert missed == 0


def test_a_paused_device_hides_none_of_a_holders_values_on_another(configure, open_cache):
    cluster, keys = (
        start_members(configure, hosts=2, devices=2, size="16MiB"),
        [f"key-{n}" for n in range(12)],
    )
    holder, asker = (open_cache(cluster, head, shared=True, timeout=7) for head in (0, 1))
    for key in keys:
        wait_until(lambda key=key: holder.set(key, bytes(MIB)))
    for key in keys[:2] + keys[-2:]:
        wait_until(lambda: all(asker.exists_many(keys)))
        with paused(cluster.devices[1]):
            asker.exists(key)
            assert any(asker.exists_many(keys))


def test_a_device_that_comes_back_while_the_keeper_is_paused_serves_gets(daemons, open_cache):
    cache = open_cache(daemons, timeout=1)
    wait_until(lambda: cache.set("key", b"value"))
    with contextlib.ExitStack() as later:
        with paused(daemons.devices[0]):
            wait_until(lambda: not cache.exists("key"))
            later.enter_context(keeper_paused(cache))
        assert watch(lambda: cache.get("key") == b"value", 30)


def test_a_host_whose_value_is_always_being_asked_for_can_leave(configure, open_cache):
    cluster, has_left = configure(hosts=3, transport="tcp"), threading.Event()

    def ask(asker):
        while not has_left.is_set():
            asker.exists("popular")
            time.sleep(0.001)

    with contextlib.closing(Wiretap(cluster)) as tap, ThreadPoolExecutor(16) as threads:
        tap.delay = 0.005
        start_sharing(cluster)
        holder, *askers = (open_cache(cluster, at, shared=True, timeout=WAITS_FOR_HOLDERS) for at in range(3))
        assert holder.set_many({"popular": b"value", "other": b"value"}) == [True, True]
        with tap.condition("slow", "worker", 0, LETTERS):
            try:
                asking = [threads.submit(ask, asker) for asker in askers * 8]
                cluster.tenure("cache", "leave", "--head", 0)
            finally:
                has_left.set()
        assert [each.result() for each in asking] == [None] * 16
        assert askers[0].get_many(["popular", "other"]) == [b"value"] * 2
