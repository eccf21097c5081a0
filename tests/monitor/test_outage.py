"""`tenure health`, `status` and the probes name an outage and its true cause."""

import contextlib

import pytest

import tenure
from faults import small_disk
from harness import BLOCK, TENURE, copy_live, is_running, remove_live, run, wait_until
from monitoring import address, get, has_problems, problems, wait_ready


def not_ready(cluster, section, words):
    where = address(cluster, section)
    wait_until(lambda: words in get(where, "/readyz")[1], what=f"/readyz says {words}")
    assert (get(where, "/readyz")[0], get(where, "/healthz")[0]) == (503, 200)


def fill(disk):
    with contextlib.suppress(OSError), (disk / "filler").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def test_a_pool_is_healthy_as_soon_as_it_is_up_and_after_what_an_operator_orders(configure):
    cluster = configure(managers=2, devices=2).up()
    assert cluster.tenure("health").stdout == "Nothing needs an operator.\n"
    assert [manager["state"] for manager in cluster.status()["managers"]] == ["running"] * 2
    cluster.tenure("ban", 1)
    cluster.tenure("quota", 0, "1GiB")
    assert problems(cluster) == set()


def test_stalled_managers_and_a_stalled_host_are_shown(configure):
    cluster = configure(managers=2).start()
    claim = cluster.connect(1).claim(blocks=3)
    for daemon in [*cluster.managers, cluster.agents[1]]:
        daemon.pause()
    stalled = [("manager-stalled", f"Manager {index}") for index in (0, 1)]
    has_problems(cluster, *stalled, ("host-stalled", "Host host-1"))
    assert [host["state"] for host in cluster.status()["hosts"]] == ["live", "stalled"]
    assert "Manager 1: stalled" in cluster.tenure("status").stdout
    assert "holds 3 blocks.\n  Look at its agent." in cluster.tenure("health", check=False).stdout

    cluster.managers[0].resume()
    has_problems(cluster, stalled[1], ("host-fenced", "Host host-1"))
    cluster.managers[1].resume()
    cluster.agents[1].resume()
    has_problems(cluster)
    assert not claim.release()


def test_dead_devices_and_short_backing_memory_are_shown_but_a_full_pool_is_healthy(configure):
    cluster = configure(size="64MiB")
    cluster.set_config("device", 0, memory_budget="16MiB")
    cluster.overcommit()
    assert problems(cluster) == {("device-unreachable", "Device 0")}
    claim = cluster.start().connect(0).claim(blocks=32)
    assert cluster.status()["free"] == 0
    has_problems(cluster)
    with contextlib.suppress(tenure.Unavailable):
        for block in range(32):
            claim.write(block * BLOCK, b"x" * BLOCK)
    has_problems(cluster, ("backing-short", "Device 0"))
    claim.release()
    has_problems(cluster)


def test_with_the_managers_disk_full_a_change_says_so(configure, tmp_path):
    cluster = configure()
    with small_disk(tmp_path / "disk", "64k") as disk:
        cluster.set_config("manager", 0, state=str(disk / "state"))
        cluster.start()
        fill(disk)
        done = cluster.tenure("quota", 0, "1GiB", "--timeout", "3s", check=False)
        assert (done.returncode, "start a manager" in done.stderr) == (1, False)
        assert "No space left on device" in done.stderr
        not_ready(cluster, "manager", "No space left on device")
        has_problems(cluster, ("not-ready", "Manager 0"))
        (disk / "filler").unlink()
        cluster.tenure("quota", 0, "1GiB", "--timeout", "30s")
        has_problems(cluster)
        cluster.managers[0].stop()


def test_with_its_tmpfs_full_an_agent_is_not_ready(configure, tmp_path):
    cluster = configure()
    with small_disk(tmp_path / "shm", "256k") as disk:
        cluster.set_config("host", 0, run=str(disk / "run"))
        claim = cluster.start().connect(0).claim(blocks=1)
        wait_ready(address(cluster, "host"))
        fill(disk)
        not_ready(cluster, "host", "is full")
        has_problems(cluster, ("not-ready", "Host host-0"))
        with pytest.raises(tenure.Unavailable, match="No space left on device"):
            cluster.connect(0, timeout=2)
        (disk / "filler").unlink()
        wait_ready(address(cluster, "host"))
        assert cluster.connect(0).claim(blocks=1).release()
        assert claim.release()
        cluster.agents[0].stop()


OUT_OF_DESCRIPTORS = """
import contextlib, os, resource, sys, tenure
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
hoard = []
with contextlib.suppress(OSError):
    while True:
        hoard.append(os.dup(1))
while True:  # each step of joining runs short in turn
    try:
        with tenure.connect(socket=sys.argv[1], timeout=2) as worker:
            worker.claim(blocks=1, timeout=2).write(0, bytes(1 << 20), timeout=2)
        break
    except tenure.Error as error:
        print(error)
        os.close(hoard.pop())
"""


@pytest.mark.release_only
def test_a_worker_that_is_out_of_descriptors_is_told_so(cluster):
    said = run("/usr/bin/python3", "-c", OUT_OF_DESCRIPTORS, cluster.runtime / "host-0.sock").stdout
    assert "no file descriptor left to reach the device" in said
    assert [line for line in said.splitlines() if "open files" not in line or "running?" in line] == []


def test_daemons_make_their_sockets_and_folders_again(configure):
    cluster = configure().start()
    claim = cluster.connect(0).claim(blocks=1)
    cluster.tenure("ban", 1)
    for path in [*cluster.runtime.glob("*.sock"), cluster.agents[1].memory, cluster.managers[0].disk]:
        remove_live(path) if path.is_dir() else path.unlink()
    assert cluster.connect(0, timeout=30).claim(blocks=1, timeout=30).release()
    wait_until((cluster.managers[0].disk / "policy.json").exists)
    wait_until((cluster.agents[1].memory / "state.json").exists)
    has_problems(cluster)
    assert claim.release()


def test_after_a_logout_empties_dev_shm_claims_go_on_and_the_risk_is_named(configure):
    cluster = configure().start()
    worker = cluster.connect(0)
    claim = worker.claim(blocks=1)
    claim.write(0, b"kept")
    remove_live(cluster.runtime)
    not_ready(cluster, "device", "was removed")
    not_ready(cluster, "host", "was removed")
    has_problems(cluster, ("not-ready", "Device 0"), ("not-ready", "Host host-0"))
    assert cluster.connect(1, timeout=30).claim(blocks=1, timeout=30).release()
    assert claim.read(0, 4) == b"kept"
    worker.close()
    cluster.devices[0].restart()
    has_problems(cluster)


@pytest.mark.parametrize("supervised", [True, False])
def test_down_stops_a_cluster_whose_runtime_folder_was_removed(configure, tmp_path, supervised):
    cluster = configure().up()
    pids = [int(line.split()[2]) for line in (cluster.runtime / "pids").read_text().splitlines()[1:]]
    copy_live(cluster.dir, tmp_path / "copy", "device-0")
    if not supervised:
        run("kill", "-KILL", pids[0])
    remove_live(cluster.runtime)
    run(TENURE, "down", "--dir", tmp_path / "copy")
    assert all(map(is_running, pids[1:]))
    assert cluster.json("down")["was_running"]
    assert not any(map(is_running, pids))
    assert not cluster.runtime.exists()
    assert cluster.up().connect(0).claim(blocks=1).release()
