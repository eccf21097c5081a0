"""`tenure cache leave` and `tenure cache stay`."""

import json

from harness import TENURE, is_running, run, wait_until
from keepers import index_of, keeper_paused, stop_keeper
from sharing import WAITS_FOR_HOLDERS, start_members
from values import KIB, value_of

VALUES = {f"key-{number}": value_of(number, 64 * KIB) for number in range(50)}
COUNTS = {
    "passed_on": 50,
    "dropped_without_room": 0,
    "dropped_out_of_reach": 0,
    "dropped_private": 0,
}


def start_with_an_heir(configure, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir = (open_cache(cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS) for head in range(2))
    assert heir.set("own", b"value") and all(leaver.set_many(VALUES))
    return cluster, leaver, heir


def leave(cluster, *words):
    """From a folder without keys."""
    socket = cluster.runtime / "host-0.sock"
    done = run(TENURE, "cache", "leave", "--socket", socket, "--json", "--dir", "/", *words, check=False)
    return done.returncode, json.loads(done.stdout), done.stderr


def test_a_host_leaves_with_no_key_and_takes_values_again_once_it_stays(configure, open_cache):
    cluster, leaver, heir = start_with_an_heir(configure, open_cache)
    assert open_cache(cluster).set("private", b"value")
    for _ in range(2):
        assert leave(cluster, "--within", "5m")[:2] == (
            0,
            {"left": True, "cache": COUNTS | {"dropped_private": 1}},
        )
    assert heir.get_many(VALUES) == [*VALUES.values()] and heir.stats().values == 51
    assert not leaver.set("late", b"value")
    assert cluster.json("cache", "stay", "--head", 0) == {"was_leaving": True}
    wait_until(lambda: leaver.set("late", b"value"))
    assert cluster.json("cache", "stay", "--head", 0) == {"was_leaving": False}
    assert leave(cluster, "--within", "5m")[1]["cache"] == COUNTS | {"passed_on": 1}
    cluster.audit()


def test_values_that_wait_for_the_next_keeper_are_passed_on(configure, open_cache):
    cluster, leaver, heir = start_with_an_heir(configure, open_cache)
    stop_keeper(leaver)()
    assert cluster.json("cache", "leave", "--head", 0, "--within", "5m")["cache"] == COUNTS
    assert heir.get_many(VALUES) == [*VALUES.values()]


def test_a_host_without_a_cache_has_left_at_once_and_a_later_keeper_takes_nothing(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    assert leave(cluster, "--within", "0s")[:2] == (0, {"left": True, "cache": None})
    assert not open_cache(cluster).set("key", b"value")


def test_it_fails_at_its_deadline_and_the_keeper_goes_on(configure, open_cache):
    cluster, leaver, heir = start_with_an_heir(configure, open_cache)
    with keeper_paused(leaver):
        code, said, why = leave(cluster, "--within", "1s")
    assert (code, said["left"]) == (1, False) and "does not answer" in why
    wait_until(lambda: heir.stats().values == 51)


def test_a_keeper_that_is_stopped_afterwards_waits_for_no_device(configure, open_cache):
    """One that leaves its values to a next keeper waits for a minute."""
    cluster, leaver, _ = start_with_an_heir(configure, open_cache)
    keeper = leaver.stats().keeper_pid
    leaver.close()
    cluster.devices[0].stop()
    assert leave(cluster, "--within", "1s", "--then-stop")[0] == 1
    wait_until(lambda: not is_running(keeper))
    assert not index_of(cluster).exists()
    cluster.devices[0].start()
