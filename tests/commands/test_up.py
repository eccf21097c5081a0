"""`tenure up` and `tenure down`."""

import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TENURE, is_running, native_env, remove_live, run, wait_until
from remote import pause
from supervised import copy_without_log, pids, supervisor_of


def assert_gone(cluster, processes):
    assert not any(map(is_running, processes))
    assert not cluster.runtime.exists()


def test_detach_returns_with_every_host_attached_and_down_leaves_nothing(configure):
    cluster = configure(hosts=5, size="3 gib", devices=2, managers=2).up()
    status = cluster.status()
    assert status["total"] == status["free"] == 1536
    assert [(host["head"], host["state"]) for host in status["hosts"]] == [(h, "live") for h in range(5)]
    processes = pids(cluster)
    assert len(set(processes)) == 9
    assert all(map(is_running, processes))
    assert cluster.json("down")["was_running"]
    assert_gone(cluster, processes)
    assert not cluster.json("down")["was_running"]


def test_any_daemon_that_dies_is_restarted_and_no_claim_is_lost(cluster):
    claim = cluster.connect(0).claim(blocks=2)
    claim.write(0, b"kept")
    for index, old in enumerate(pids(cluster)):
        os.kill(old, signal.SIGKILL)

        def restarted(index=index, old=old):
            done = cluster.tenure("status", "--json", check=False)
            return done.returncode == 0 and pids(cluster)[index] not in (None, old)

        wait_until(lambda old=old: not is_running(old))
        wait_until(restarted)
        assert claim.read(0, 4) == b"kept"


def test_a_second_up_is_refused(configure):
    cluster = configure().up()
    before = pids(cluster)
    assert "already up" in cluster.tenure("up", "--detach", check=False).stderr
    assert pids(cluster) == before


def test_of_several_at_once_one_wins(configure):
    cluster = configure()
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda _: cluster.tenure("up", "--detach", check=False), range(4)))
    assert sorted(done.returncode for done in runs) == [0, 1, 1, 1]


def test_an_existing_configuration_is_reused_or_the_conflict_named(configure):
    cluster = configure(hosts=2, size="4GiB")
    text = (cluster.dir / "cluster.toml").read_text()
    for flag, value, has in [("--hosts", "3", "2"), ("--size", "8G", "4 GiB"), ("--transport", "TCP", "shm")]:
        complaint = cluster.tenure("up", "--detach", flag, value, check=False).stderr
        assert f"{flag} {value.lower() if flag == '--transport' else value} conflicts" in complaint
        assert f"which has {has}:" in complaint
    cluster.tenure("up", "--detach", "--hosts", "02", "--size", "4096M")
    assert (cluster.dir / "cluster.toml").read_text() == text


def test_a_ban_outlives_down_and_does_not_hold_up_the_next_up(configure):
    cluster = configure().up()
    cluster.tenure("ban", "1")
    cluster.tenure("down")
    assert [host["state"] for host in cluster.up().status()["hosts"]] == ["live", "banned"]


def test_down_works_after_the_supervisor_was_killed_and_a_daemon_paused(configure):
    cluster = configure().up()
    processes = pids(cluster)
    os.kill(supervisor_of(cluster), signal.SIGKILL)
    os.kill(processes[0], signal.SIGSTOP)
    cluster.tenure("down")
    assert_gone(cluster, processes)


def test_up_takes_over_from_a_killed_supervisor_and_keeps_the_claims(cluster):
    claim = cluster.connect(0).claim(blocks=1)
    claim.write(0, b"kept")
    old, supervisor = pids(cluster), supervisor_of(cluster)
    os.kill(supervisor, signal.SIGKILL)
    wait_until(lambda: not is_running(supervisor))
    cluster.up()
    assert not any(map(is_running, old))
    assert claim.read(0, 4) == b"kept"


@pytest.mark.parametrize("mishap", [remove_live, lambda folder: (folder / "cluster.toml").write_text("?")])
def test_down_needs_no_configuration(configure, mishap):
    cluster = configure().up()
    processes = pids(cluster)
    mishap(cluster.dir)
    cluster.tenure("down")
    assert_gone(cluster, processes)


def test_a_running_cluster_follows_its_folder(cluster, configure, tmp_path):
    claim = cluster.connect(0).claim(blocks=1)
    claim.write(0, b"kept")
    first = cluster.dir
    for name in ("moved", "moved again"):
        old = pids(cluster)
        cluster.dir = cluster.dir.rename(tmp_path / name)
        assert "already up" in cluster.tenure("up", "--detach", check=False).stderr
        wait_until(lambda old=old: not any(map(is_running, old)))
        cluster.wait_attached()
        assert cluster.connect(0).claim(blocks=1).release()
    assert claim.read(0, 4) == b"kept"
    cluster.tenure("ban", 1)
    assert cluster.log("--block", claim.blocks[0])
    assert not first.exists()

    successor = configure(first).up()
    processes = pids(cluster)
    assert cluster.json("down")["was_running"]
    assert_gone(cluster, processes)
    assert successor.connect(0).claim(blocks=1).release()
    assert successor.json("down")["was_running"]
    assert not successor.runtime.exists()


@pytest.mark.parametrize("leave", [os.symlink, copy_without_log])
def test_a_link_or_a_copy_at_the_old_path_costs_no_claim(cluster, tmp_path, leave):
    claim = cluster.connect(0).claim(blocks=1)
    claim.write(0, b"kept")
    old, supervisor = pids(cluster), supervisor_of(cluster)
    pause(supervisor)
    first, cluster.dir = cluster.dir, cluster.dir.rename(tmp_path / "moved")
    leave(cluster.dir, first)
    os.kill(supervisor, signal.SIGCONT)
    wait_until(lambda: not any(map(is_running, old)))
    cluster.wait_attached()
    assert claim.read(0, 4) == b"kept"


def test_down_finds_a_moved_cluster_with_no_supervisor_and_not_by_a_copy(configure, tmp_path):
    cluster = configure().up()
    claim = cluster.connect(0).claim(blocks=1)
    processes = pids(cluster)
    copy_without_log(cluster.dir, tmp_path / "copy")
    assert "was not running" in run(TENURE, "down", "--dir", tmp_path / "copy").stdout

    os.kill(supervisor_of(cluster), signal.SIGKILL)
    first, cluster.dir = cluster.dir, cluster.dir.rename(tmp_path / "moved")
    time.sleep(1.5)  # the device looks for its log once a second
    assert claim.release()
    assert cluster.json("down")["was_running"]
    assert_gone(cluster, processes)
    assert not (first / "device-0").exists()


def test_down_leaves_the_memory_of_a_device_that_it_did_not_start(configure):
    cluster = configure().start()
    assert "still serves" in cluster.tenure("down", check=False).stderr
    assert cluster.devices[0].memory.exists()


def test_down_leaves_such_a_devices_memory_when_it_cannot_read_the_configuration(configure):
    cluster = configure()
    cluster.devices[0].start()
    wait_until(lambda: "serves on" in cluster.devices[0].said())
    (cluster.dir / "cluster.toml").write_text("?")
    assert "still serves" in cluster.tenure("down", check=False).stderr
    assert cluster.devices[0].memory.exists()


def test_down_leaves_the_run_folder_and_socket_of_an_agent_that_it_did_not_start(configure):
    cluster = configure().start()
    cluster.devices[0].stop()
    assert "still serves" in cluster.tenure("down", check=False).stderr
    assert cluster.agents[0].memory.exists()
    assert (cluster.runtime / "host-0.sock").exists()


def test_down_leaves_a_socket_of_the_same_name_that_another_folders_agent_serves(configure):
    """As in the admin folder of a deployment, on a machine that is also one of its hosts."""
    running, idle = configure().up(), configure()
    idle.set_config("host", 0, socket=str(running.runtime / "host-0.sock"))
    idle.tenure("down")
    assert running.connect(0).claim(blocks=1).blocks


def test_stopping_gives_back_the_memory_of_a_device_that_was_added_meanwhile(configure):
    cluster = configure()
    runtime = cluster.runtime.with_name(cluster.runtime.name + ".apart")
    file = cluster.dir / "cluster.toml"
    file.write_text(f'runtime = "{runtime}"\n{file.read_text()}')
    try:
        cluster.up().tenure("device", "add", "--size", "1GiB")
        supervisor = supervisor_of(cluster)
        os.kill(supervisor, signal.SIGINT)
        wait_until(lambda: not is_running(supervisor))
        assert not list(runtime.glob("*.memory"))
    finally:
        cluster.tenure("down", check=False)
        shutil.rmtree(runtime, ignore_errors=True)


def test_in_the_foreground_ctrl_c_stops_it(configure):
    cluster = configure()
    argv = [TENURE, "up", "--json", "--dir", cluster.dir]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, env=native_env()) as up:
        try:
            assert json.loads(up.stdout.readline())["hosts"] == 2
            processes = pids(cluster)
        finally:
            up.send_signal(signal.SIGINT)
    assert up.returncode == 0
    assert_gone(cluster, processes)


def test_a_daemon_that_cannot_start_fails_up_with_its_reason(configure):
    cluster = configure()
    host, port = cluster.config["device"][0]["address"].split(":")
    with socket.create_server((host, int(port))):
        done = cluster.tenure("up", "--detach", check=False)
    assert done.returncode == 1
    assert "device 0 could not start" in done.stderr
    assert "Address already in use" in done.stderr
    assert not cluster.runtime.exists()


def test_a_long_and_odd_folder_works(configure, transport, tmp_path):
    cluster = configure(tmp_path / ("naïve 'pool' " * 12) / ("x" * 200), transport=transport).up()
    (tmp_path / "link").symlink_to(cluster.dir)
    assert len(cluster.connect(1).claim(blocks=3).blocks) == 3
    by_link = run(TENURE, "status", "--json", env={"TENURE_DIR": "link/"}, cwd=tmp_path)
    assert json.loads(by_link.stdout)["devices"][0]["pid"] == pids(cluster)[0]


def test_each_place_can_be_set_apart(configure, tmp_path):
    cluster = configure()
    elsewhere = tmp_path / ("y" * 120)
    memory = cluster.runtime.with_name(cluster.runtime.name + ".apart")
    cluster.set_config("device", 0, memory=str(memory), log=str(elsewhere / "log"))
    cluster.set_config("device", 0, ring_socket=str(elsewhere / "rings" / "0.sock"))
    cluster.set_config("manager", 0, state=str(elsewhere / "state"))
    cluster.set_config("host", 0, run=str(elsewhere / "run"), socket=str(elsewhere / "agent" / "0.sock"))
    cluster.up().connect(0).claim(blocks=1).write(0, b"x")
    cluster.tenure("ban", "1")
    assert memory.exists()
    assert {path.name for path in elsewhere.iterdir()} == {"log", "rings", "state", "run", "agent"}
    cluster.tenure("down")
    assert not memory.exists()


@pytest.mark.parametrize(
    ("flag", "value", "complaint"),
    [
        ("--hosts", "1025", "1 to 1024 hosts"),
        ("--hosts", "0", "1 to 1024 hosts"),
        ("--hosts", "-1", "not a whole number"),
        ("--hosts", "99999999999", "too large"),
        ("--devices", "65", "1 to 64 devices"),
        ("--managers", "9", "1 to 8 managers"),
        ("--size", "129TiB", "128 TiB"),
        ("--size", "8", "less than one 2 MiB block"),
        ("--size", "8 TiBs", "not a size"),
        ("--latency", "swiched", 'did you mean "switched"'),
    ],
)
def test_bad_flags_are_refused_and_make_nothing(tmp_path, flag, value, complaint):
    done = run(TENURE, "up", "--configure-only", f"{flag}={value}", "--dir", tmp_path / "new", check=False)
    assert done.returncode != 0
    assert complaint in done.stderr
    assert not (tmp_path / "new").exists()


def test_a_reader_that_locks_the_folder_does_not_keep_up_from_starting(configure):
    cluster = configure()
    folder = os.open(cluster.dir, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_SH)
        done = cluster.tenure("up", "--detach", check=False)
    finally:
        os.close(folder)
    assert done.returncode == 0, done.stderr


def test_a_new_cluster_has_three_managers_and_an_existing_one_keeps_its_count(configure, tmp_path):
    assert configure(managers=2).json("up", "--detach")["managers"] == 2
    made = run(TENURE, "up", "--configure-only", "--dir", tmp_path / "new")
    assert "managers 3" in made.stdout
