"""Open bugs of the commands. Each test asks for the right behaviour, and so fails."""

import contextlib
import fcntl
import os
import shutil
import signal
import time
from pathlib import Path

import pytest

import tenure
from harness import TENURE, Daemon, is_running, run, wait_until
from monitoring import address, elsewhere, get, wait_ready
from test_keys import machines  # noqa: F401
from test_open_policy import watch
from test_rotation import reach_step_2
from test_up import copy_without_log, pids, supervisor_of
from test_up_spares_claims import kept_claim
from wiretap import *  # noqa: F403

pytestmark = pytest.mark.release_only


def read_back(claim, timeout):
    try:
        return claim.read(0, 4, timeout=timeout)
    except tenure.Error as error:
        return error


@pytest.mark.xfail(reason="a running device keeps the budget that it started with", raises=AssertionError)
def test_an_added_device_does_not_raise_its_machines_memory_budget(configure):
    cluster = configure(hosts=1, size="1TiB").up()

    def budget():
        return sum(device["backing_budget"] for device in cluster.status()["devices"])

    alone = budget()
    if alone >= 1 << 40:
        pytest.skip("the device's size is what limits the budget")
    cluster.tenure("device", "add", "--size", "1TiB")
    assert watch(lambda: budget() <= 1.05 * alone, 3), f"{alone} bytes have become {budget()}"


@pytest.mark.xfail(reason="nothing compares the managers' lists of hosts", raises=AssertionError)
def test_a_manager_that_lacks_an_added_host_is_named_or_reports_its_death(configure, tmp_path):
    cluster = configure()
    elsewhere(cluster, tmp_path / "manager", "managers.key")
    cluster.managers[0].argv[3] = tmp_path / "manager"
    metrics = wait_ready(address(cluster.start(), "manager"))
    cluster.tenure("host", "add", "added")
    agent = cluster.agent_daemon(2)
    agent.start()
    cluster.wait_attached()
    named = watch(lambda: "manager" in cluster.tenure("health", check=False).stdout, 3)
    agent.kill()
    wait_until(lambda: cluster.host(2)["state"] == "fenced" and cluster.host(2)["awaiting_sweep"] == 0)
    time.sleep(2)  # so that the manager has seen the sweep

    def alert_fires():
        series = get(metrics, "/metrics")[1].splitlines()
        return any(line.startswith("tenure_host_state") and 'state="fenced"' in line for line in series)

    assert named or watch(alert_fires, 3), "TenureHostDown has no series to fire on"


@pytest.mark.xfail(reason="`up` learns the new path only when something uses it", raises=AssertionError)
def test_up_restarts_an_agent_straight_after_a_move_to_another_file_system(configure, tmp_path):
    cluster = configure().up()
    supervisor, agent = supervisor_of(cluster), pids(cluster)[-1]

    def agents():
        count = 0
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if f"\nPPid:\t{supervisor}\n" in (process / "status").read_text():
                    count += b"agent" in (process / "cmdline").read_bytes().split(b"\0")
        return count

    assert agents() == 2
    first, cluster.dir = cluster.dir, tmp_path / "elsewhere"
    copy_without_log(first, cluster.dir)  # what `mv` does
    shutil.rmtree(first, ignore_errors=True)
    os.kill(agent, signal.SIGKILL)
    wait_until(lambda: not is_running(agent))
    # One that cannot find its configuration runs for a moment too.
    assert watch(lambda: not watch(lambda: agents() < 2, 1), 6), "the agent stays dead"


@pytest.mark.xfail(reason="a device drops the old root whoever still uses it", raises=AssertionError)
def test_a_host_that_returns_just_before_a_rotations_last_restart_keeps_its_claims(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.power_off("h0")
    rack.renew("m0")
    rack.tenure("fence", "h0")
    rack.asks_for(3, "d0")
    rack.start("h0")
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        rack.renew("d0")
        wait_until(rack.status)
        assert read_back(claim, timeout=5) == b"kept"


@pytest.mark.xfail(reason="only the device holds its memory's file open", raises=AssertionError)
def test_under_up_claims_outlast_a_removed_memory_file_and_a_restart(configure):
    cluster = configure().up()
    claim = kept_claim(cluster.connect(0))
    device = pids(cluster)[0]
    cluster.devices[0].memory.unlink()  # as systemd does at a logout
    os.kill(device, signal.SIGKILL)
    wait_until(lambda: not is_running(device))
    assert read_back(claim, timeout=20) == b"kept"


@pytest.mark.xfail(reason="`up` takes any lock on the folder for another `up`", raises=AssertionError)
def test_a_reader_that_locks_the_folder_does_not_keep_up_from_starting(configure):
    cluster = configure()
    folder = os.open(cluster.dir, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_SH)
        done = cluster.tenure("up", "--detach", check=False)
    finally:
        os.close(folder)
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(reason="a worker does not list the blocks that it is releasing", raises=AssertionError)
def test_a_release_that_is_stuck_is_no_leak(tapped):
    cluster, tap = tapped()
    claim = cluster.connect(0).claim(4)
    with tap.condition("no requests", "worker"):
        del claim
        found = cluster.json("check", check=False)
    assert found["leaks"] == []


@pytest.mark.xfail(reason="nothing logs a new key for a head that is fenced already", raises=AssertionError)
def test_a_replaced_dead_hosts_fence_does_not_name_the_new_machine(configure):
    cluster = configure().start()
    cluster.agents[1].kill()
    wait_until(lambda: cluster.host(1)["state"] == "fenced")
    cluster.tenure("host", "replace", 1, "--name", "fresh")
    assert "host fresh" not in cluster.tenure("events").stdout


@pytest.mark.xfail(reason="the managers' key comes from the next root at once", raises=AssertionError)
def test_commands_work_on_a_devices_machine_until_it_restarts_in_a_rotation(machines, tmp_path):  # noqa: F811
    admin, _ = machines
    machine = tmp_path / "127.0.0.1"
    wait_until(lambda: "Step 1" in run(TENURE, "keys", "rotate", "--dir", admin, check=False).stdout)
    shutil.copytree(admin / "machines" / machine.name / "keys", machine / "keys", dirs_exist_ok=True)
    done = run(TENURE, "status", "--dir", machine, check=False)
    assert "wrong or revoked" not in done.stdout + done.stderr


@pytest.mark.xfail(reason="the first copy that a command reads becomes the home", raises=AssertionError)
def test_reading_a_backup_leaves_a_moved_folder_its_memory(machines, tmp_path):  # noqa: F811
    _, daemons = machines
    with tenure.connect(tmp_path / "a", head=0, timeout=60) as worker:
        claim = worker.claim(1)
        claim.write(0, b"kept")
        daemons["127.0.0.1"].stop()
        run("cp", "-a", tmp_path / "127.0.0.1", tmp_path / "backup")
        moved = (tmp_path / "127.0.0.1").rename(tmp_path / "moved")
        run(TENURE, "events", "--dir", tmp_path / "backup", check=False)
        device = Daemon([TENURE, "pool", "--dir", moved], moved / "output")
        try:
            device.start()
            found = read_back(claim, 20)
        finally:
            device.stop()
            run(TENURE, "down", "--dir", moved, check=False)
            (tmp_path / "backup").rename(tmp_path / "127.0.0.1")
    assert found == b"kept"
