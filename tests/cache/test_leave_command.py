"""`tenure cache leave` and `tenure cache stay`."""

import configparser
import json
import os
import shlex
import subprocess
from pathlib import Path

import pytest

from harness import TENURE, is_running, run, wait_until, watch
from keepers import index_of, keeper_paused, restart_keeper, stop_keeper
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


def test_health_and_status_show_a_host_that_has_left(configure, open_cache):
    cluster, _, _ = start_with_an_heir(configure, open_cache)
    leave(cluster, "--within", "5m")
    wait_until(lambda: "has left the cache" in cluster.tenure("health", check=False).stdout)
    assert "has left the cache" in cluster.tenure("status").stdout
    cluster.tenure("cache", "stay", "--head", 0)
    wait_until(lambda: cluster.tenure("health", check=False).returncode == 0)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_set_succeeds_as_soon_as_the_host_stays(configure, open_cache, restarted):
    cluster, leaver, _ = start_with_an_heir(configure, open_cache)
    leave(cluster, "--within", "5m")
    if restarted:
        restart_keeper(cluster, leaver)
    cluster.tenure("cache", "stay", "--head", 0)
    assert leaver.set("late", b"value")


@pytest.mark.skipif(os.geteuid() != 0, reason="making another account's file needs root")
def test_a_strangers_mark_in_a_public_folder_counts_for_nothing(configure, open_cache):
    cluster, leaver, _ = start_with_an_heir(configure, open_cache)
    mode, draft = cluster.runtime.stat().st_mode, cluster.runtime / "draft"
    draft.touch()
    os.chown(draft, 65534, 65534)
    cluster.runtime.chmod(0o1777)
    draft.rename(cluster.runtime / "host-0.cache.leaving")
    has_left = watch(lambda: leaver.stats().values < len(VALUES), 1.5)
    cluster.runtime.chmod(mode)
    assert not has_left


def test_the_unit_passes_a_time_with_a_space_as_one_word(tmp_path):
    unit = configparser.ConfigParser(interpolation=None)
    text = (Path(__file__).parents[2] / "packaging/systemd/tenure-leave@.service").read_text()
    unit.read_string(text.replace("\\\n", " "))
    for name, body in [("systemctl", "echo stopping"), ("setpriv", 'printf "%s\\n" "$@"')]:
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    argv = shlex.split(unit["Service"]["ExecStop"].removeprefix("+").replace("$$", "$"))
    env = {"PATH": f"{tmp_path}:{os.defpath}", "TENURE_LEAVE_WITHIN": "2 min"}
    words = subprocess.run(argv, env=env, check=True, capture_output=True, text=True).stdout.splitlines()
    assert words[words.index("--within") + 1] == "2 min"
