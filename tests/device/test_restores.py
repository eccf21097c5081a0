"""A device that is put back to an older state while no agent can show it."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from faults import dead, paused, settles_at, when_granted
from harness import is_kept, kept_claim, wait_until
from snapshots import Snapshot, lost_past


@pytest.fixture(params=["shm", "tcp"])
def pool(configure, request):
    cluster = configure(size="16MiB", transport=request.param)
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    return cluster


def warm(worker):
    """A connection that began after the snapshot would bring its worker a milestone."""
    with worker.claim(1) as claim:
        claim.write(0, b"warm")
    return worker


def test_a_claim_from_the_lost_past_is_fenced(pool):
    holder, rival = warm(pool.connect(0)), warm(pool.connect(1))
    with lost_past(pool):
        claim = holder.claim(8)
    assert len(when_granted(rival.claim, 8).blocks) == 8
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


@pytest.mark.parametrize("fate", ["ends", "sleeps", "ends with its agent", "has a successor"])
def test_a_holder_reads_nothing_once_a_siblings_store_is_lost(pool, fate):
    claim, sibling = kept_claim(pool.connect(0)), pool.spawn_worker(0)
    neighbour = pool.spawn_worker(1)
    permit, bystander = claim.permit(), kept_claim(neighbour)
    assert sibling.load(0, 4, permit=permit) == b"kept"  # a later connection would bring it a milestone
    # Even an idle worker loads once a second, and a lost answer would rightly fence its host.
    with paused(neighbour), lost_past(pool):
        sibling.store(0, b"new", permit=permit)
        if fate == "ends with its agent":
            pool.agents[0].kill()
        sibling.pause() if fate == "sleeps" else sibling.kill()
        if fate == "has a successor":
            wait_until(lambda: joins_and_leaves(pool) == 1)
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 3, timeout=60)
    assert fenced.value.cause == "device-lost"
    assert is_kept(bystander)


def test_a_store_whose_answer_arrives_after_its_loss_does_not_succeed(tapped):
    cluster, tap = tapped(size="16MiB")
    cluster.tenure("silence", "60s")
    storer = cluster.spawn_worker(0)
    claim = kept_claim(storer)
    with ThreadPoolExecutor() as threads:
        trap = tap.trap("worker", "store", least=4096)
        storing = threads.submit(claim.write, 0, bytes(4096), timeout=60)
        trap.wait()
        with paused(storer):
            with lost_past(cluster):
                trap.let_go()
                wait_until(lambda: any(r["op"] == "store" and 4096 in r.values() for r in cluster.log()))
            cluster.wait_attached()
            kept_claim(cluster.connect(0))  # so the agent has testified
        with pytest.raises(tenure.Fenced):
            storing.result()


def joins_and_leaves(pool):
    with pool.connect(0) as worker:
        return worker.slot


def test_after_a_restart_a_hosts_workers_wait_for_its_agent_and_keep_their_claims(pool):
    claim, bystander = kept_claim(pool.connect(0)), kept_claim(pool.connect(1))
    sibling = pool.spawn_worker(0)
    kept_claim(sibling)
    with dead(pool.agents[0]):
        sibling.kill()
        pool.devices[0].restart()
        assert is_kept(bystander)

        def blames_the_agent():
            with pytest.raises(tenure.Unavailable) as error:
                claim.read(0, 4, timeout=0.5)
            return "waits for this host's agent" in str(error.value)

        wait_until(blames_the_agent)
    assert is_kept(claim)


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
        wait_until(lambda: cluster.tenure("status", check=False).stdout)
        time.sleep(1.5)
        early = cluster.tenure("ban", 1, "--timeout", "2s", check=False)
        assert early.returncode == 1
    cluster.tenure("ban", 1, "--timeout", "60s")
    cluster.wait_attached(0)
    assert cluster.host(1)["state"] == "banned"


@pytest.mark.release_only
def test_a_worker_that_wakes_long_after_a_restore_costs_no_other_host_a_later_claim(configure):
    cluster = configure(size="16MiB")
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    with lost_past(cluster):
        sleeper = cluster.spawn_worker(0)
        early = sleeper.claim(1)
        sleeper.pause()
    later = when_granted(cluster.connect(1).claim, 1)
    later.write(0, b"kept")
    sleeper.resume()
    with pytest.raises(tenure.Fenced):
        early.read(0, 1)
    assert later.read(0, 4) == b"kept"
