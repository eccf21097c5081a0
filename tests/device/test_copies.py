"""Machines that are copied, put back to an older state, or given settings that disagree."""

import contextlib
import shutil
import sys
import time

import pytest

import tenure
from faults import dead, paused, settles_at, when_granted
from harness import copy_live, run, wait_until
from machines import complaints, edit_config, second_machine
from snapshots import Snapshot


def test_a_host_that_is_copied_with_its_memory_is_fenced_and_one_copy_carries_on(configure, tmp_path):
    cluster = configure(transport="tcp", devices=2).start()
    with second_machine(cluster, tmp_path / "copy", with_memory=True) as copy:
        copy.start()
        wait_until(lambda: "another agent has attached" in complaints(cluster))
        assert cluster.host(0)["last_fence"] == "copied"

        def machines_with_the_whole_pool():
            count = 0
            for folder in (cluster.dir, tmp_path / "copy"):
                with contextlib.suppress(tenure.Error), tenure.connect(folder, head=0, timeout=0.5) as worker:
                    count += len([worker.claim(1024, timeout=1), worker.claim(1024, timeout=1)]) // 2
            return count

        wait_until(lambda: machines_with_the_whole_pool() == 1)
        incarnations = cluster.host(0)["incarnations"]
        time.sleep(1)
        assert cluster.host(0)["incarnations"] == incarnations
    cluster.audit()


def test_a_cloned_disk_does_not_split_its_head_when_a_device_reboots(configure, tmp_path):
    cluster = configure(transport="tcp", devices=2, managers=1).start()
    cluster.tenure("silence", "60s")
    with second_machine(cluster, tmp_path / "clone") as clone:
        clone.start()
        wait_until(lambda: "another agent has attached" in complaints(cluster))
        wait_until(lambda: cluster.host(0)["incarnations"] == [2, 2])
        with paused(clone):
            with dead(cluster.devices[1]):
                cluster.devices[1].wipe_memory()
            cluster.wait_attached(1)
            with pytest.raises(tenure.Unavailable, match="another agent has attached"):
                cluster.connect(0, timeout=3)
        cluster.wait_attached(0)


@pytest.mark.parametrize("disk", ["older", "empty"])
def test_a_device_that_is_put_back_with_its_disk_becomes_a_new_one(configure, disk):
    cluster = configure(size="16MiB").start()
    device = cluster.devices[0]
    holder, rival = cluster.connect(0), cluster.connect(1)
    rival.claim(1).release()
    with dead(device):
        older = Snapshot(device)
    claim = holder.claim(8)
    wait_until(lambda: all(host["silent_s"] < 0.3 for host in cluster.status()["hosts"]))
    with dead(device):
        older.put_back()
        if disk == "empty":
            device.wipe_disk()
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 1)
    assert fenced.value.cause == "device-lost"
    cluster.wait_attached()
    wait_until(lambda: cluster.status()["free"] == 8)
    wait_until(lambda: "put back to an older state" in device.said())


def test_an_older_run_folder_does_not_lock_its_own_host_out(configure, tmp_path):
    cluster = configure().start()
    agent = cluster.agents[0]
    copy_live(agent.memory, tmp_path / "older")
    cluster.tenure("fence", 0)
    wait_until(lambda: cluster.host(0)["incarnation"] == 2)
    cluster.managers[0].kill()
    with dead(agent):
        agent.wipe_memory()
        shutil.copytree(tmp_path / "older", agent.memory)
    assert cluster.connect(0, timeout=30).claim(1).release()


def test_a_worker_whose_file_was_lost_is_told_why_its_claims_are(configure, tmp_path):
    cluster = configure().start()
    agent, worker = cluster.agents[0], cluster.connect(0)
    claim = worker.claim(2)
    with dead(agent):
        shutil.copytree(agent.memory, tmp_path / "copy")
        agent.wipe_memory()
        shutil.copytree(tmp_path / "copy", agent.memory)
    settles_at(cluster, 0)
    time.sleep(0.5)  # for the new grant, so that the device is not asked
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 1)
    assert fenced.value.cause == "worker-gone"


def test_running_hosts_follow_devices_that_swap_addresses(configure):
    cluster = configure(transport="tcp", devices=2).start()
    worker = cluster.connect(0)
    claims = [worker.claim(1000), worker.claim(1000)]
    for claim in claims:
        claim.write(0, b"kept")
    first, second = (device["address"] for device in cluster.config["device"])
    with paused(cluster.managers[0], *cluster.agents):
        with dead(*cluster.devices):
            edit_config(
                cluster, lambda text: text.replace(first, "@").replace(second, first).replace("@", second)
            )
        wait_until(lambda: all(device.said().count("serves on") == 2 for device in cluster.devices))
        with pytest.raises(tenure.Unavailable):
            claims[0].read(0, 4, timeout=0.3)
    assert [claim.read(0, 4) for claim in claims] == [b"kept", b"kept"]
    assert cluster.host(0)["incarnations"] == [1, 1]


def test_a_device_whose_block_numbers_have_moved_is_not_used(configure):
    cluster = configure(transport="tcp", devices=2, managers=3).start()
    worker = cluster.connect(0)
    old = max(worker.claim(1000), worker.claim(1000), key=lambda claim: claim.blocks[0])
    with dead(cluster.devices[0]):
        cluster.devices[0].wipe_memory()
        edit_config(cluster, lambda text: text.replace('size = "2 GiB"', 'size = "4 GiB"', 1))
        for manager in cluster.managers:
            manager.restart()

    def is_out_of_reach():
        with contextlib.suppress(tenure.Unavailable):
            return not old.read(0, 1, timeout=0.3)
        return True

    wait_until(is_out_of_reach)
    assert set(old.blocks) <= set(when_granted(cluster.connect(1, timeout=30).claim, 2048).blocks)
    assert "misplaced" in complaints(cluster)


def test_a_host_that_missed_a_removal_gives_the_device_up(configure, tmp_path):
    cluster = configure(transport="tcp", devices=2).start()
    cluster.agents[0].kill()
    with second_machine(cluster, tmp_path / "behind") as behind:
        behind.start()
        with tenure.connect(tmp_path / "behind", head=0, timeout=30) as worker:
            kept = when_granted(worker.claim, 1000), when_granted(worker.claim, 1000)
            cluster.devices[1].pause()
            cluster.tenure("device", "remove", 1, "--force")
            cluster.devices[1].resume()

            def is_lost():
                with contextlib.suppress(tenure.Fenced):
                    return not max(kept, key=lambda claim: claim.blocks[0]).read(0, 1)
                return True

            wait_until(is_lost)
            with pytest.raises(tenure.Refused):
                worker.claim(100)


def test_a_device_that_is_put_back_at_another_address_becomes_a_new_one(configure):
    cluster = configure(transport="tcp", devices=2)
    cluster.set_config("device", 0, log_size="4MiB")
    device = cluster.start().devices[0]
    with paused(device):
        older = Snapshot(device)

    def beats():
        return sum((each["role"], each["op"]) == ("agent", "store") for each in cluster.log("--device", 0))

    enough = beats() + 8
    wait_until(lambda: beats() >= enough)  # for later milestones
    first, second = (each["address"] for each in cluster.config["device"])
    with dead(*cluster.devices):
        older.put_back()
        edit_config(
            cluster, lambda text: text.replace(first, "@").replace(second, first).replace("@", second)
        )
        time.sleep(2)  # the agents follow the file
    wait_until(lambda: "put back to an older state" in device.said(), timeout=15)


# _Fork runs no handlers, as a raw clone does not.
CLONE = """
import ctypes, os, sys, tenure
worker = tenure.connect(sys.argv[1], head=0)
reserve = worker.reserve(64)
copy = ctypes.PyDLL(None)._Fork()
if not copy:
    try:
        os.write(1, b"took %d\\n" % reserve.take().blocks[0])
    except tenure.Unavailable as error:
        os.write(1, f"{error}\\n".encode())
    os._exit(0)
os.waitpid(copy, 0)
with worker, reserve.take() as claim:
    claim.write(0, b"the original's")
    print(claim.read(0, 14).decode())
"""


@pytest.mark.release_only
def test_a_cloned_process_takes_nothing_from_its_originals_reserve(one_cluster):
    copy, original = run(sys.executable, "-c", CLONE, one_cluster.dir).stdout.splitlines()
    assert "belongs to the parent process" in copy
    assert original == "the original's"
