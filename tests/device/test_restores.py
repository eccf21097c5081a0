"""A device that is put back to an older state while no agent can show it."""

import os
import shutil
import time

import pytest

import tenure
from faults import claim_when_free, dead, paused, settles_at
from harness import wait_until
from snapshots import Snapshot, lost_past


@pytest.fixture(params=["shm", "tcp"])
def pool(configure, request):
    cluster = configure(size="16MiB", transport=request.param)
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    return cluster


def warm(worker):
    """A connection that began after the snapshot would bring its worker a mark."""
    with worker.claim(1) as claim:
        claim.write(0, b"warm")
    return worker


def test_a_claim_from_the_lost_past_is_fenced(pool):
    holder, rival = warm(pool.connect(0)), warm(pool.connect(1))
    with lost_past(pool):
        claim = holder.claim(8)
    assert len(claim_when_free(rival, 8).blocks) == 8
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 1)
    assert fenced.value.cause == "device-lost"


def test_a_write_from_the_lost_past_is_never_read_as_the_bytes_before_it(pool):
    claim = warm(pool.connect(0)).claim(1)
    claim.write(0, b"old")
    with lost_past(pool):
        claim.write(0, b"new")
    with pytest.raises(tenure.Fenced):
        claim.read(0, 3)


def test_a_release_from_the_lost_past_does_not_leak_while_its_worker_is_idle(pool):
    claim = warm(pool.connect(0)).claim(8)
    with lost_past(pool):
        assert claim.release()
    pool.wait_attached()
    settles_at(pool, 0)


def test_a_worker_that_met_other_memory_for_a_moment_rejoins_and_leaks_nothing(pool):
    device, worker = pool.devices[0], pool.connect(0)
    claim = worker.claim(8)
    with dead(*pool.managers):  # so the other memory admits nobody
        with dead(device):
            for path in (device.memory, device.disk):
                path.rename(f"{path}.own")
        with pytest.raises(tenure.Fenced):
            claim.read(0, 1, timeout=60)
        with dead(device):
            shutil.rmtree(device.disk)
            for path in (device.memory, device.disk):
                os.replace(f"{path}.own", path)
    pool.wait_attached()
    settles_at(pool, 0)
    assert len(worker.claim(8, wait=True, timeout=60).blocks) == 8
    assert pool.host(0)["incarnation"] == 1


def test_a_ban_that_succeeds_on_a_restored_device_holds(configure, tmp_path):
    cluster = configure(size="16MiB", managers=2)
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    device, restored, away = cluster.devices[0], cluster.managers[0], cluster.managers[1]
    wait_until((restored.disk / "policy.json").exists)  # the command waited for either manager's disk
    with dead(device, restored):
        snapshot = Snapshot(device)
        shutil.copytree(restored.disk, tmp_path / "manager")
    for command in ("ban", "unban") * 3:
        cluster.tenure(command, 1, "--timeout", "60s")
    # One disk has the last change. Its counter is not known, since the first may have followed a leap.
    wait_until(lambda: len({(each.disk / "policy.json").read_text() for each in (restored, away)}) == 1)
    with paused(away, *cluster.agents):
        with dead(device, restored):
            snapshot.put_back()
            restored.wipe_disk()
            shutil.copytree(tmp_path / "manager", restored.disk)
        wait_until(lambda: cluster.tenure("status", check=False).returncode == 0)
        time.sleep(1.5)
        early = cluster.tenure("ban", 1, "--timeout", "2s", check=False)
        assert early.returncode == 1
    cluster.tenure("ban", 1, "--timeout", "60s")
    cluster.wait_attached(0)
    assert cluster.host(1)["state"] == "banned"
