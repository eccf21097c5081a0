"""Whatever fails, the cache misses. It never raises, and never returns or writes wrong bytes."""

import fcntl
import os
import random
import signal
import time

import pytest

from harness import BLOCK, is_running, pause, wait_until
from keepers import LARGE, READERS, WRITING, freeze, keeper_paused, restart_keeper
from sharing import start_members
from values import MIB, spawn_user, value_of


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
    if fault is kill_keeper:  # its blocks can be read until they are swept
        wait_until(lambda: cache.get("key") != value_of(1, 3 * MIB))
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
    late = one_cluster.spawn_worker()  # another process, so that its cache has a slot of its own to get
    one_cluster.tenure("ban", 0)
    assert (cache.get("key"), cache.set("key", b"value")) == (None, False)
    late.execute(f"cache = tenure.cache.Cache({str(one_cluster.dir)!r}, 0, timeout=20)")
    assert late.execute("result = cache.get('key') is None and not cache.set('key', b'value')")
    one_cluster.tenure("unban", 0)
    recovers(cache)
    wait_until(lambda: late.execute("result = cache.set('late', b'back') and cache.get('late') == b'back'"))


@pytest.mark.parametrize("party", ["device", "keeper"])
def test_while_a_party_is_paused_calls_do_not_wait(daemons, open_cache, party):
    patient = open_cache(daemons)
    assert patient.set("key", b"value")
    cache = open_cache(daemons, timeout=1)
    pid = daemons.devices[0].pid if party == "device" else patient.stats().keeper_pid
    pause(pid)
    try:
        began = time.monotonic()
        for _ in range(100):
            assert patient.get("key") == b"value" if party == "keeper" else cache.get("key") is None
            assert not cache.set("other", b"value")
        assert time.monotonic() - began < 30  # not the 200 s that a timeout for each would take
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cache.get("key") == b"value")


def test_a_keeper_does_not_take_its_own_pause_for_its_devices_silence(one_cluster, open_cache):
    cache, hasty = open_cache(one_cluster), spawn_user(one_cluster, timeout=5)
    assert cache.set("key", b"old")
    wait_until(lambda: hasty.execute("result = cache.set('other', b'old')"))
    keeper, device = cache.stats().keeper_pid, one_cluster.devices[0]
    device.pause()
    time.sleep(0.3)  # so that a probe is under way
    pause(keeper)
    try:
        device.restart()
        assert not hasty.execute("result = cache.set('other', b'late')")  # the keeper finds this on waking
        time.sleep(1)
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert cache.set("key", b"new")


def test_with_the_keeper_paused_no_process_gets_a_value_that_was_replaced_or_deleted(one_cluster, open_cache):
    cache, apart = open_cache(one_cluster), open_cache(one_cluster, namespace="apart")
    writer, reader = spawn_user(one_cluster, timeout=1), spawn_user(one_cluster)
    keys = ["timed out", "set", *map(str, range(600))]
    assert all(cache.set_many((key, b"old") for key in [*keys, "other"])) and apart.set("set", b"stays")
    with keeper_paused(cache):
        assert (
            writer.execute("result = [cache.set(key, b'new') for key in ['timed out', 'set']]") == [False] * 2
        )
        assert writer.execute(f"result = cache.delete_many({keys[2:]})") == [True] * 600
        writer.kill()
        assert reader.execute(f"result = cache.get_many({[*keys, 'other']})") == [None] * len(keys) + [b"old"]
        assert spawn_user(one_cluster, timeout=1).execute("result = cache.clear()")  # it never met the keeper
        assert (reader.execute("result = cache.get('other')"), apart.get("set")) == (None, b"stays")
    assert cache.stats().values == 1
    assert cache.get_many(keys) == [None] * len(keys)
    assert cache.set("set", b"newer") and cache.get("set") == b"newer"


def test_a_value_deleted_between_two_keepers_does_not_come_back(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    assert all(cache.set_many(dict.fromkeys(["deleted", "set", "kept"], b"old")))
    with (one_cluster.runtime / "host-0.cache.service").open() as service:
        fcntl.flock(service, fcntl.LOCK_EX)  # as a service does that waits for its place
        wait_until(lambda: one_cluster.status()["offered"] == 1)
        assert (cache.delete("deleted"), cache.set("set", b"new")) == (True, False)
    wait_until(lambda: cache.get_many(["deleted", "set", "kept"]) == [None, None, b"old"])


@pytest.mark.release_only
def test_a_process_that_cannot_start_a_thread_misses_and_recovers(one_cluster, open_cache):
    cache, user = open_cache(one_cluster), spawn_user(one_cluster)
    assert cache.set("key", b"value")
    assert user.execute("""
import resource
if os.fork() == 0:
    limit, root = resource.getrlimit(resource.RLIMIT_NPROC), os.getuid() == 0
    if root:  # whom the limit does not bind
        os.setresuid(65534, 0, 0)
    resource.setrlimit(resource.RLIMIT_NPROC, (1, limit[1]))
    if root:
        os.seteuid(65534)
    missed = cache.get("key") is None
    if root:
        os.setresuid(0, 0, 0)
    resource.setrlimit(resource.RLIMIT_NPROC, limit)
    deadline = time.monotonic() + 30
    while not (works := cache.get("key") == b"value") and time.monotonic() < deadline:
        time.sleep(0.02)
    os._exit(0 if missed and works else 1)
result = os.wait()[1] == 0
""")


@pytest.mark.parametrize("size", [50_000, 658_432, 3_271_557])
def test_with_the_devices_memory_used_up_sets_evict(configure, open_cache, size):
    cluster = configure(hosts=1)
    cluster.set_config("device", 0, memory_budget="32MiB")
    cache = open_cache(cluster.start())
    keys = [str(n) for n in range(100 * MIB // size)]
    for key in keys:
        assert cache.set(key, value_of(key, size))
    kept = [key for key in keys if cache.get(key) == value_of(key, size)]
    assert keys[-1] in kept
    assert 16 * MIB < len(kept) * size == cache.stats().value_bytes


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
    wait_until(lambda: not [cache.set(key, value_of(key, BLOCK)) for key in keys if key not in cache])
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
    patient = open_cache(cluster, capacity=4 * BLOCK)
    cache = open_cache(cluster, capacity=4 * BLOCK, timeout=5)
    assert patient.set("cold", bytes((held - 1) * BLOCK))
    before = [device["free"] for device in cluster.status()["devices"]]
    assert patient.set("old", b"value")
    took = [device["free"] < free for device, free in zip(cluster.status()["devices"], before, strict=True)]
    silent = cluster.devices[took.index(True)]
    silent.pause()
    try:
        wait_until(lambda: "old" not in cache)
        for key in "abc":
            assert cache.set(key, value_of(key, BLOCK))
    finally:
        silent.resume()
    wait_until(lambda: cache.get("old") == b"value")
    assert patient.get_many(list("abc")) == [value_of(key, BLOCK) for key in "abc"]
    wait_until(lambda: cluster.status()["owned"] == 4)


def test_sets_evict_nothing_while_the_only_device_is_silent(daemons, open_cache):
    patient, cache = open_cache(daemons, capacity=BLOCK), open_cache(daemons, timeout=1)
    assert patient.set("key", bytes(BLOCK))
    daemons.devices[0].pause()
    try:
        wait_until(lambda: "key" not in cache)
        assert not cache.set("other", b"value")
    finally:
        daemons.devices[0].resume()
    wait_until(lambda: cache.get("key") == bytes(BLOCK))


@pytest.mark.parametrize("fault", [fence, kill_keeper, lose_device])
def test_a_woken_user_cannot_touch_blocks_that_its_own_host_has_claimed_again(configure, open_cache, fault):
    cluster = configure(hosts=1, size="48MiB").start()
    cache = open_cache(cluster)
    assert cache.set("evicted", bytes(LARGE)) and cache.set("key", value_of("key", LARGE))
    reader, writer = spawn_user(cluster), spawn_user(cluster)
    freeze(cluster, reader, "cache.get('key')", READERS)
    freeze(cluster, writer, f"cache.set('late', b'L' * {LARGE})", WRITING)
    fault(cluster, cache)
    wait_until(lambda: cluster.status()["owned"] == 0)
    claim = cluster.connect().claim(24, wait=True, timeout=30)
    claim.write(0, value_of("new owner", claim.size))
    for user, outcome in [(reader, None), (writer, False)]:
        user.resume()
        assert user.finish() is outcome
    assert claim.read(0, claim.size) == value_of("new owner", claim.size)


def test_paused_users_harm_no_value_while_the_cache_turns_over(one_cluster, open_cache):
    cache = open_cache(one_cluster, capacity=2 * LARGE)
    assert cache.set("evicted", bytes(LARGE)) and cache.set("old", value_of("old", LARGE))
    reader, writer = spawn_user(one_cluster), spawn_user(one_cluster)
    freeze(one_cluster, reader, "cache.get('old')", READERS)
    freeze(one_cluster, writer, f"cache.set('late', value_of('late', {LARGE}))", WRITING)
    for key in "abcdefghij":
        assert cache.set(key, value_of(key, 3 * BLOCK))
    assert "old" not in cache
    for user, outcome in [(reader, None), (writer, True)]:
        user.resume()
        assert user.finish() is outcome
    assert cache.get("late") == value_of("late", LARGE)
    assert cache.get_many(list("ghij")) == [value_of(key, 3 * BLOCK) for key in "ghij"]


def test_a_writer_that_sleeps_through_a_restart_of_the_keeper_harms_no_value(one_cluster, open_cache):
    cache, writer = open_cache(one_cluster, capacity=LARGE + BLOCK), spawn_user(one_cluster)
    assert cache.set("evicted", bytes(LARGE)) and cache.set("key", b"value")
    freeze(one_cluster, writer, f"cache.set('late', b'L' * {LARGE + BLOCK // 2})", WRITING)
    restart_keeper(one_cluster, cache)
    assert cache.set("new", value_of("new", LARGE + BLOCK // 2))
    writer.resume()
    assert writer.finish() is False
    assert cache.get_many(["key", "new", "late"]) == [b"value", value_of("new", LARGE + BLOCK // 2), None]


def test_a_writer_killed_in_mid_set_costs_no_other_value_and_leaks_nothing(one_cluster, open_cache):
    cache, writer = open_cache(one_cluster, capacity=LARGE + BLOCK), spawn_user(one_cluster)
    assert cache.set("evicted", bytes(LARGE)) and cache.set("key", b"value")
    freeze(one_cluster, writer, f"cache.set('key', bytes({LARGE}))", WRITING)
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


@pytest.mark.quiet
def test_no_wrong_byte_under_churn_and_every_fault(configure, open_cache, transport, tmp_path):
    cluster = configure(hosts=1, size="16MiB", transport=transport).start()
    cache = open_cache(cluster)
    users = [spawn_user(cluster, timeout=0.3) for _ in range(4)]
    for user in users:
        user.begin(CHURN.format(stop=str(tmp_path / "stop")))
    faults = [fence, kill_keeper, restart_keeper, lose_device, lambda *_: cluster.devices[0].restart()] * 2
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


# Its thread that watches the keeper then runs whenever the caller lets go of a lock.
CALLER_YIELDS = """
core = {max(os.sched_getaffinity(0))}
for thread in os.listdir("/proc/self/task"):
    os.sched_setaffinity(int(thread), core)
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
"""


@pytest.mark.release_only
@pytest.mark.parametrize("prelude", ["", CALLER_YIELDS], ids=["plain", "caller yields"])
def test_another_process_hits_the_first_set_after_a_keepers_restart(configure, open_cache, prelude):
    cluster = start_members(configure, hosts=1)
    setter, reader = open_cache(cluster), spawn_user(cluster, timeout=60)
    assert setter.set("first", b"value") and reader.execute("result = cache.exists('first')")
    reader.execute(prelude)
    for number in range(300):  # at least one restart in four shows it
        os.kill(keeper := wait_until(setter.stats).keeper_pid, signal.SIGKILL)
        while is_running(keeper):
            time.sleep(0.001)
        wait_until(lambda key=str(number): setter.set(key, b"value"))
        assert reader.execute(f"result = cache.get('{number}') == b'value'")
        time.sleep(number % 10 / 100)  # so that the kills meet its watch in every phase
