"""Restarts, outages and other users' troubles cost the cache no value."""

import fcntl
import mmap
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import BLOCK, TENURE, wait_until
from keepers import ENTRY, LARGE, WRITING, first_block, freeze, index_of, restart_keeper, stop_keeper
from values import MIB, spawn_user, value_of
from wiretap import *  # noqa: F403


def hits_at_last(cache):
    """After a long outage, a new user may give up on its first join."""
    return wait_until(lambda: cache.get("key") == b"value")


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


def test_other_hosts_offers_leave_room_for_a_keepers_restart(one_cluster, open_cache):
    cache, giver = open_cache(one_cluster), one_cluster.connect(1)
    assert cache.set("key", b"value")
    with pytest.raises(tenure.Refused, match="248 offers"):
        while True:
            giver.claim(1).give(0, "backlog", lifetime=600)
    restart_keeper(one_cluster, cache)
    assert cache.get("key") == b"value"


def test_a_stopping_keeper_waits_for_room_in_its_hosts_inbox(one_cluster, open_cache):
    cache, giver = open_cache(one_cluster), one_cluster.connect(0)
    assert cache.set("key", b"value")
    with pytest.raises(tenure.Refused, match="248 offers"):
        while True:
            giver.claim(1).give(0, "backlog", lifetime=600)
    ended = stop_keeper(cache)
    time.sleep(1)
    one_cluster.connect(0).accept("backlog").release()
    ended()
    assert open_cache(one_cluster).get("key") == b"value"


@pytest.mark.release_only
@pytest.mark.parametrize("seconds", [3.5, 32])
def test_a_stall_in_the_middle_of_the_next_keepers_accept_costs_no_value(tapped, open_cache, seconds):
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
        time.sleep(seconds)
        cluster.devices[0].resume()
        assert hits_at_last(open_cache(cluster))
    finally:
        keeper.kill()
        keeper.wait()


@pytest.mark.release_only
def test_a_long_stall_of_its_only_device_costs_a_stopping_keeper_no_value(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    one_cluster.devices[0].pause()
    ended = stop_keeper(cache)
    time.sleep(38)
    one_cluster.devices[0].resume()
    ended()
    assert hits_at_last(open_cache(one_cluster))


@pytest.mark.release_only
def test_a_keeper_that_starts_in_an_outage_waits_for_the_last_ones_values(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    stop_keeper(cache)()
    one_cluster.devices[0].pause()
    command = [TENURE, "cache", "--dir", one_cluster.dir, "--head", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as keeper:
        try:
            assert any("still waiting" in line for line in keeper.stdout)
            one_cluster.devices[0].resume()
            assert any("with 1 values" in line for line in keeper.stdout)
            assert open_cache(one_cluster).get("key") == b"value"
        finally:
            one_cluster.devices[0].resume()
            keeper.kill()


@pytest.mark.release_only
@pytest.mark.parametrize("during", ["give", "accept"])
def test_after_a_long_outage_of_all_devices_a_keeper_waits_for_the_slower(tapped, open_cache, during):
    cluster, tap = tapped(hosts=1, devices=2, size="64MiB")
    cache, keys = open_cache(cluster), [str(number) for number in range(24)]
    assert all(cache.set_many((key, bytes(BLOCK)) for key in keys))
    if during == "accept":
        stop_keeper(cache)()
        trap = tap.trap("worker", "load")
    cluster.devices[1].pause()
    if during == "give":
        cluster.devices[0].pause()
        stop_keeper(cache)
    keeper = subprocess.Popen([TENURE, "cache", "--dir", cluster.dir, "--head", "0"])
    try:
        if during == "accept":  # the keeper needs one device to join its agent
            trap.wait()
            cluster.devices[0].pause()
            trap.let_go()
        for device, seconds in zip(cluster.devices, [31, 8], strict=True):
            time.sleep(seconds)
            device.resume()
        cache = open_cache(cluster)
        wait_until(cache.stats)
        assert cache.stats().values == len(keys)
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


@pytest.mark.parametrize("limit", ["capacity", "quota"])
def test_sets_take_turns_with_a_batch_that_has_all_the_room(one_cluster, open_cache, limit):
    if limit == "quota":
        one_cluster.tenure("quota", 0, "16MiB")
    cache = open_cache(one_cluster, timeout=200, capacity=8 * BLOCK if limit == "capacity" else None)

    def store(rank):
        return cache.set_many((f"{rank}-{page}", bytes(BLOCK)) for page in range(24))

    with ThreadPoolExecutor(4) as threads:
        assert [*threads.map(store, range(4))] == [[True] * 24] * 4


@pytest.mark.parametrize("size", [BLOCK, BLOCK + BLOCK // 2])
def test_a_batch_outlasts_the_giving_back_of_a_block_that_it_writes_to(tapped, open_cache, size):
    cluster, tap = tapped(hosts=1, size="64MiB")
    cache, writer = open_cache(cluster, capacity=3 * BLOCK), spawn_user(cluster, timeout=600)
    trap = tap.trap("worker", "store", least=100_000)
    writer.begin(f"result = cache.set_many((key, value_of(key, {size})) for key in 'abcdefgh')")
    trap.wait()
    block = first_block(cluster)
    cluster.tenure("extent", "release", "--head", 0, "--range", f"{block}-{block}", "--wait", "60s")
    trap.let_go()
    assert writer.finish() == [True] * 8
    assert cache.get_many(list("gh")) == [value_of(key, size) for key in "gh"]


@pytest.mark.release_only
def test_a_set_waits_past_its_timeout_for_a_slow_writer_that_has_its_room(tapped, open_cache):
    cluster, tap = tapped()
    cache, slow = open_cache(cluster, capacity=LARGE, timeout=4), spawn_user(cluster, timeout=600)
    trap = tap.trap("worker", "store", least=100_000)
    slow.begin(f"result = cache.set('slow', bytes({LARGE}))")
    trap.wait()
    with ThreadPoolExecutor() as threads:
        stored = threads.submit(cache.set, "key", b"value")
        time.sleep(4.5)
        trap.let_go()
        assert stored.result() and slow.finish()


def test_later_sets_leave_a_waiting_one_its_room_and_use_what_is_left(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=16 * BLOCK)
    assert cache.set("key", bytes(16 * BLOCK)) and cache.set("small", b"value")
    with index_of(one_cluster).open("r+b") as file, mmap.mmap(file.fileno(), ENTRY + 4096) as index:
        (number,) = struct.unpack_from("<16xQ", index)
        (space,) = struct.unpack_from("<24xQ", index, ENTRY)

        def ask(*blocks):
            keeper = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            keeper.connect(str(one_cluster.runtime / "host-0.cache.sock"))
            request = struct.pack("<IIQQqQ", 2, 3, number, space, 600 * 10**9, 0)
            keeper.send(request + b"".join(struct.pack("<3Q", 1, 1, count * BLOCK) for count in blocks))
            cache.stats()  # by now the keeper has read it
            return keeper

        with ask(10) as first:
            (entry,) = struct.unpack("<I4x", first.recv(8))
            # Its time of use lies ahead, so it counts as running.
            struct.pack_into("<Q", index, ENTRY - 64 + entry % (1 << 24) * 64 + 32, 3 << 62)
            with ask(12) as large, ask(*[1] * 6) as later:
                granted = later.recv(4096)
                assert granted.strip(b"\0") and len(granted) // 8 <= 2  # half of what the large one leaves
                first.close()
                assert large.recv(16).strip(b"\0")


def test_a_large_value_costs_no_round_trip_for_each_block(tapped, open_cache):
    cluster, tap = tapped()
    cache = open_cache(cluster, capacity=64 * BLOCK)
    trap = tap.trap("worker", "cas", skip=32)
    assert cache.set("key", bytes(64 * BLOCK)) and not trap.sprung.is_set()


def test_on_a_slow_link_the_keeper_answers_a_batch_in_part_and_in_time(tapped, open_cache):
    cluster, tap = tapped()
    open_cache(cluster)
    with index_of(cluster).open("rb") as index:
        (number,) = struct.unpack("<16xQ", index.read(24))
    request = struct.pack("<IIQQqQ", 2, 3, number, 7, 10**9, 0)  # to reserve, with a second's patience
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as keeper, tap.condition("slow", "worker"):
        keeper.connect(str(cluster.runtime / "host-0.cache.sock"))
        keeper.send(request + b"".join(struct.pack("<3Q", key, 0, BLOCK) for key in range(16)))
        assert len(keeper.recv(4096)) // 8 < 16


@pytest.mark.parametrize("size", ["32MiB", "64MiB"])
def test_ever_larger_values_replace_each_other_where_the_memory_just_suffices(configure, open_cache, size):
    cluster = configure(hosts=1, size=size)
    cluster.set_config("device", 0, memory_budget="32MiB")
    cluster.start().tenure("quota", 0, "32MiB")
    cache = open_cache(cluster)
    for blocks in range(9, 14):
        assert cache.set(str(blocks), b"x" * (blocks * BLOCK))
        wait_until(lambda blocks=blocks: cache.stats().claimed_bytes == blocks * BLOCK)
        time.sleep(0.4)  # so that the keeper reads the device's memory at some of these points


@pytest.mark.parametrize("limit", ["capacity", "quota"])
def test_a_value_beyond_the_devices_memory_evicts_nothing(configure, open_cache, limit):
    cluster = configure(hosts=1)
    cluster.set_config("device", 0, memory_budget="64MiB")
    cluster.start()
    if limit == "quota":
        cluster.tenure("quota", 0, "80MiB")
    cache = open_cache(cluster, capacity=80 * MIB if limit == "capacity" else None)
    keys = [f"page-{number}" for number in range(40)]
    assert all(cache.set_many((key, b"x" * MIB) for key in keys))
    assert not cache.set("large", b"x" * (72 * MIB))
    assert sum(cache.exists_many(keys)) == len(keys)
    # This one has memory only without the others.
    assert cache.set("large", b"x" * (56 * MIB)) or all(cache.exists_many(keys))


@pytest.mark.release_only
def test_a_value_beyond_the_devices_memory_evicts_nothing_just_after_deletes(configure, open_cache):
    cluster = configure(size="1GiB")
    cluster.set_config("device", 0, memory_budget="256MiB")
    cluster.start().tenure("quota", 0, "220MiB")
    cache, value = open_cache(cluster), b"x" * MIB
    keys = [f"page-{number}" for number in range(200)]
    assert all(cache.set(key, value) for key in keys)
    for key in keys:
        cache.delete(key)
    wait_until(lambda: cache.stats().claimed_bytes < 20 * MIB)
    other = cluster.connect(1).claim(60)
    other.write(0, value * 120)
    assert all(cache.set(key, value) for key in keys[:100])
    assert cache.set("large", value * 200) or all(cache.exists_many(keys[:100]))


@pytest.mark.release_only
def test_a_cache_at_its_quota_goes_on_storing_while_its_devices_are_drained_in_turn(configure, open_cache):
    cluster = configure(size="2GiB", devices=2).start()
    cluster.tenure("quota", 0, "200MiB")
    cache, value, stored = open_cache(cluster), bytes(BLOCK), []
    for device in (0, 1, 0):
        with ThreadPoolExecutor(1) as pool:
            drain, until = pool.submit(cluster.tenure, "device", "drain", device), time.monotonic() + 2
            while not drain.done() or time.monotonic() < until:
                stored.append(cache.set(str(len(stored)), value))
        cluster.tenure("device", "undrain", device)
    assert all(stored)


@pytest.mark.release_only
def test_two_hosts_caches_divide_the_memory(configure, open_cache):
    cluster = configure(size="128MiB").start()
    first, late = (open_cache(cluster, head) for head in (0, 1))
    value = bytes(256 << 10)
    for key in range(600):
        first.set(f"early-{key}", value)
    for key in range(2500):
        first.set(str(key), value)
        late.set(str(key), value)
        time.sleep(0.002)
    assert sum(late.exists_many([str(key) for key in range(2500)])) > 200, "its share is 256"


def test_the_first_sets_of_a_cache_that_joins_a_full_pool_wait_for_room(configure, open_cache):
    cluster = configure(size="128MiB").start()
    first, late = (open_cache(cluster, head) for head in (0, 1))
    value = bytes(BLOCK)
    assert all(first.set(str(key), value) for key in range(70))
    assert all(late.set(str(key), value) and first.set(str(key), value) for key in range(20))


def test_an_idle_cache_that_has_all_the_memory_yields_to_another_host(configure, open_cache):
    cluster = configure()
    cluster.set_config("device", 0, memory_budget=32 * BLOCK)
    idle, late = open_cache(cluster.start(), 0), open_cache(cluster, 1)
    assert all(idle.set(str(key), bytes(BLOCK)) for key in range(32))
    live = cluster.connect(1).claim(1, wait=True, timeout=30)
    live.write(0, bytes(BLOCK))
    wait_until(lambda: late.set("late", bytes(BLOCK)))
    assert idle.stats().values >= 16


def test_a_cache_grows_on_the_device_that_has_memory_left(configure, open_cache):
    cluster = configure(devices=2)
    for device in (0, 1):
        cluster.set_config("device", device, memory_budget=32 * BLOCK)
    weights = cluster.start().connect(1).claim(32)
    weights.write(0, bytes(weights.size))
    cache, keys = open_cache(cluster), [str(key) for key in range(28)]
    assert all(cache.set(key, bytes(BLOCK)) for key in keys)
    assert all(cache.exists_many(keys))
