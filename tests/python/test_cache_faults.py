"""Whatever fails, the cache misses. It never raises, and never returns or writes wrong bytes."""

import contextlib
import os
import random
import signal
import time

import pytest
from values import KIB, MIB, spawn_user, value_of

from harness import BLOCK, pause, wait_until
from tenure.cache import doubts

# Stops the process once it knows where a value lies, and before it moves a byte.
FREEZE_BEFORE = """
move = tenure._native.{0}
def frozen(*arguments):
    os.kill(os.getpid(), signal.SIGSTOP)
    return move(*arguments)
tenure._native.{0} = frozen
"""


def freeze(user, before, call):
    user.execute(FREEZE_BEFORE.format(before))
    user.begin(f"result = {call}")
    os.waitid(os.P_PID, user.pid, os.WSTOPPED)


def recovers(cache):
    wait_until(lambda: cache.set("after", b"recovery") and cache.get("after") == b"recovery")


def kill_keeper(cluster, cache):
    os.kill(cache.stats().keeper_pid, signal.SIGKILL)


def fence(cluster, cache):
    cluster.tenure("fence", 0)


def lose_device(cluster, cache):
    cluster.devices[0].kill()
    cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    cluster.wait_attached()


@pytest.mark.parametrize("fault", [fence, kill_keeper, lose_device])
def test_lost_values_miss_and_the_cache_recovers(daemons, open_cache, fault):
    cache = open_cache(daemons)
    assert cache.set("key", value_of(1, 3 * MIB))
    fault(daemons, cache)
    assert cache.get("key") is None
    recovers(cache)
    wait_until(lambda: "key" not in cache and daemons.status()["owned"] == 1)


def test_restarting_the_agent_or_the_device_costs_no_value(daemons, open_cache):
    cache = open_cache(daemons)
    assert cache.set("key", b"value")
    for daemon in [daemons.agents[0], daemons.devices[0]]:
        daemon.restart()
        daemons.wait_attached()
        wait_until(lambda: cache.get("key") == b"value")


def test_a_banned_host_misses_until_it_is_let_back(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    one_cluster.tenure("ban", 0)
    assert (cache.get("key"), cache.set("key", b"value")) == (None, False)
    late = open_cache(one_cluster, timeout=19)  # with a slot of its own to get
    assert (late.get("key"), late.set("key", b"value")) == (None, False)
    one_cluster.tenure("unban", 0)
    recovers(cache)
    recovers(late)


@pytest.mark.parametrize("party", ["device", "keeper"])
def test_while_a_party_is_paused_calls_miss_without_waiting(daemons, open_cache, party):
    patient = open_cache(daemons)
    assert patient.set("key", b"value")
    cache = open_cache(daemons, timeout=1)
    pid = daemons.devices[0].pid if party == "device" else patient.stats().keeper_pid
    pause(pid)
    try:
        began = time.monotonic()
        for _ in range(100):
            assert (cache.get("key"), cache.set("other", b"value")) == (None, False)
        assert time.monotonic() - began < 30  # not the 200 s that a timeout for each would take
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cache.get("key") == b"value")


@contextlib.contextmanager
def keeper_paused(cache):
    pid = cache.stats().keeper_pid
    pause(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_a_failed_write_never_leaves_the_earlier_value(one_cluster, open_cache):
    patient, cache = open_cache(one_cluster), open_cache(one_cluster, timeout=1)
    keys = ["timed out", "set", *map(str, range(600))]
    assert all(patient.set_many((key, b"old") for key in [*keys, "other"]))
    with keeper_paused(patient):
        assert cache.set_many({"timed out": b"new"}) == [False]
        assert cache.set("set", b"new") is False
        deleted = cache.delete_many(keys[2:])
    wait_until(lambda: cache.get_many([*keys, "other"]) == [None] * len(keys) + [b"old"])
    assert deleted == [None] * 600
    wait_until(lambda: cache.set("set", b"newer"))
    assert (patient.get("set"), patient.delete("0")) == (b"newer", False)


def test_other_processes_lose_the_earlier_value_with_no_further_call(one_cluster, open_cache):
    cache, writer = open_cache(one_cluster), spawn_user(one_cluster, timeout=1)
    assert cache.set("key", b"old")
    with keeper_paused(cache):
        assert writer.execute("result = cache.set('key', b'new')") is False
    wait_until(lambda: "key" not in cache)


@pytest.mark.parametrize("how", ["clear", "too many keys"])
def test_a_namespace_in_doubt_is_emptied_even_after_its_cache_has_closed(one_cluster, open_cache, how):
    patient, apart = open_cache(one_cluster), open_cache(one_cluster, namespace="apart")
    assert patient.set("key", b"old") and apart.set("key", b"stays")
    with open_cache(one_cluster, timeout=1) as cache, keeper_paused(patient):
        assert cache.get("key") is None  # so that the keeper is sent no write
        assert not (
            cache.clear() if how == "clear" else any(cache.delete_many(map(str, range(doubts.MAX_KEYS + 1))))
        )
        cache.close()
    assert (patient.get("key"), apart.get("key")) == (None, b"stays")


def test_a_key_doubted_again_while_it_is_being_deleted_stays_in_doubt():
    doubted = doubts.Doubts()
    doubted.add("space", ["key"])
    doubted.settle(lambda *request: doubted.add("space", ["key"]))
    assert doubted.keys == {"space": {"key"}}


def test_with_the_pool_full_it_evicts_or_misses_and_grows_again_later(configure, open_cache):
    cluster = configure(size="64MiB").start()
    cache = open_cache(cluster)
    neighbour = cluster.connect(1)
    most, rest = neighbour.claim(30), neighbour.claim(2)
    assert not cache.set("a", b"value")
    rest.release()
    wait_until(lambda: cache.set("a", bytes(2 * BLOCK)))
    assert cache.set("b", bytes(2 * BLOCK))
    assert cache.exists_many(["a", "b"]) == [False, True]
    most.release()
    wait_until(lambda: cache.set("c", bytes(10 * BLOCK)))


def test_a_dead_device_among_two_costs_only_its_own_values(configure, open_cache):
    cluster = configure(hosts=1, devices=2, size="16MiB").start()
    cache = open_cache(cluster, timeout=3)
    keys = list("abcdefgh")
    wait_until(lambda: all(cache.set(key, value_of(key, BLOCK)) for key in keys if key not in cache))
    cluster.devices[1].kill()
    wait_until(lambda: sum(cache.exists_many(keys)) == 4)
    kept = [key for key in keys if cache.get(key) == value_of(key, BLOCK)]
    assert len(kept) == 4
    assert cache.delete(kept[0])
    wait_until(lambda: cache.set("new", b"value"), timeout=60)
    assert all(cache.exists_many(kept[1:]))


@pytest.mark.parametrize("held", [1, 4])
def test_sets_move_off_a_silent_device_and_its_values_come_back_as_capacity_allows(
    configure, open_cache, held
):
    cluster = configure(hosts=1, devices=2, size="32MiB").start()
    cache = open_cache(cluster, capacity=4 * BLOCK, timeout=1)
    assert cache.set("cold", bytes((held - 1) * BLOCK))
    assert cache.set("old", b"value")
    silent = cluster.devices[[device["free"] < 8 for device in cluster.status()["devices"]].index(True)]
    silent.pause()
    try:
        wait_until(lambda: "old" not in cache)
        for key in "abc":
            assert cache.set(key, value_of(key, BLOCK))
    finally:
        silent.resume()
    wait_until(lambda: cache.get("old") == b"value")
    assert cache.get_many(list("abc")) == [value_of(key, BLOCK) for key in "abc"]
    wait_until(lambda: cluster.status()["owned"] == 4)


def test_sets_evict_nothing_while_the_only_device_is_silent(daemons, open_cache):
    cache = open_cache(daemons, capacity=BLOCK, timeout=1)
    assert cache.set("key", bytes(BLOCK))
    daemons.devices[0].pause()
    try:
        wait_until(lambda: "key" not in cache)
        assert not cache.set("other", b"value")
    finally:
        daemons.devices[0].resume()
    wait_until(lambda: cache.get("key") == bytes(BLOCK))


@pytest.mark.parametrize("fault", [fence, kill_keeper, lose_device])
def test_a_woken_user_cannot_touch_blocks_that_its_own_host_has_claimed_again(configure, open_cache, fault):
    cluster = configure(hosts=1, size="4MiB").start()
    cache = open_cache(cluster)
    assert cache.set("key", value_of("key", BLOCK))
    reader, writer = spawn_user(cluster), spawn_user(cluster)
    freeze(reader, "load_values", "cache.get('key')")
    freeze(writer, "store_values", f"cache.set('late', b'L' * {BLOCK})")
    fault(cluster, cache)
    wait_until(lambda: cluster.status()["owned"] == 0)
    claim = cluster.connect().claim(2)
    claim.write(0, value_of("new owner", claim.size))
    for user, outcome in [(reader, None), (writer, False)]:
        user.resume()
        assert user.finish() is outcome
    assert claim.read(0, claim.size) == value_of("new owner", claim.size)


def test_paused_users_keep_their_bytes_while_the_cache_turns_over(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=2 * BLOCK)
    assert cache.set("old", value_of("old", 643 * KIB))
    reader, writer = spawn_user(one_cluster), spawn_user(one_cluster)
    freeze(reader, "load_values", "cache.get('old')")
    freeze(writer, "store_values", "cache.set('late', value_of('late', 643 << 10))")
    for key in "abcdefghij":
        assert cache.set(key, value_of(key, 643 * KIB))
    assert "old" not in cache
    for user, outcome in [(reader, value_of("old", 643 * KIB)), (writer, True)]:
        user.resume()
        assert user.finish() == outcome
    for key in ["late", *"ghij"]:
        assert cache.get(key) == value_of(key, 643 * KIB)


def test_a_writer_killed_in_mid_set_costs_no_other_value_and_leaks_nothing(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert cache.set("key", b"value")
    writer = spawn_user(one_cluster)
    freeze(writer, "store_values", f"cache.set('key', bytes({3 * BLOCK}))")
    writer.kill()
    wait_until(lambda: one_cluster.status()["owned"] == 1)
    assert cache.get("key") == b"value"
    assert cache.delete("key")
    wait_until(lambda: one_cluster.status()["owned"] == 0)


CHURN = """
result = dict(hits=0, wrong=0)
while not os.path.exists({stop!r}):
    key = str(random.randrange(40))
    if random.random() < 0.5:
        size = random.choice([100, 50_000, 658_432, 3_271_557]) + random.randrange(100)
        cache.set(key, value_of(f"{{key}}/{{size}}", size))
    elif (value := cache.get(key)) is not None:
        result["hits" if value == value_of(f"{{key}}/{{len(value)}}", len(value)) else "wrong"] += 1
"""


def test_no_wrong_byte_under_churn_and_every_fault(configure, open_cache, transport, tmp_path):
    cluster = configure(hosts=1, size="16MiB", transport=transport).start()
    cache = open_cache(cluster)
    users = [spawn_user(cluster, timeout=0.3) for _ in range(4)]
    for user in users:
        user.begin(CHURN.format(stop=str(tmp_path / "stop")))
    faults = [fence, kill_keeper, lose_device, lambda *_: cluster.devices[0].restart()] * 2
    rng = random.Random(1)
    for fault in faults:
        recovers(cache)
        sleeper = rng.choice(users)
        time.sleep(0.3)
        sleeper.pause()
        fault(cluster, cache)
        wait_until(lambda: (stats := cache.stats()) and stats.evictions)
        sleeper.resume()
    (tmp_path / "stop").touch()
    results = [user.finish() for user in users]
    assert sum(result["hits"] for result in results) > 0
    assert sum(result["wrong"] for result in results) == 0
    cluster.audit()
