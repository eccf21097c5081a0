"""Managers that die or stall, at each step of a fence and a sweep."""

import os
import time
from pathlib import Path

import pytest

from faults import SILENCE, STALLS, Load, dead, is_swept, measure, paused, when_granted
from harness import wait_until

# Which request, how much of it reaches the device, and how many such go before it.
STEPS = {
    "before-the-fence": ("fence", 0, 0),
    "in-mid-fence": ("fence", 0.5, 0),
    "after-the-fence": ("fence", 1, 0),
    "before-the-sweep": ("sweep", 0, 0),
    "in-mid-batch": ("sweep", 0.5, 1),
    "between-batches": ("sweep", 1, 1),
}
HELD = 30_000


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("step", STEPS)
def test_another_manager_finishes_and_the_first_ones_late_request_is_harmless(tapped, step, fault):
    cluster, tap = tapped(size="64GiB", managers=2)
    cluster.tenure("silence", "2s")
    first, second = cluster.managers
    second.kill()
    load = Load(cluster, 1)
    victim = cluster.spawn_worker(0)
    victim.claim(HELD, timeout=60)
    op, sent, skip = STEPS[step]
    trap = tap.trap("manager", op, sent=sent, skip=skip)
    cluster.agents[0].kill()
    victim.kill()
    trap.wait()
    getattr(first, fault)()

    second.start()
    measure(f"free after a manager's {fault} {step}", lambda: is_swept(cluster, 0))
    cluster.reboot(0)
    claim = when_granted(cluster.connect(0).claim, HELD)
    trap.let_go()
    first.resume() if fault == "pause" else first.start()
    time.sleep(0.3)
    load.finish_unharmed(claim.blocks)
    assert cluster.host(0)["incarnation"] == 2


def test_with_every_manager_dead_claims_go_on_and_agents_sweep(configure, transport):
    cluster = configure(transport=transport, size="64GiB", managers=2).start()
    load = Load(cluster, 1)
    victim = cluster.spawn_worker(0)
    victim.claim(HELD, timeout=60)
    with dead(*cluster.managers):
        load.goes_on()
        cluster.agents[0].kill()
        victim.kill()
        cluster.tenure("fence", 0)
        measure("another host's agent sweeps", lambda: is_swept(cluster, 0))
        load.finish_unharmed()  # the audit fails a sweep that took over 10 s


def test_a_host_that_died_while_no_manager_ran_is_fenced_when_one_returns(daemons):
    load = Load(daemons, 1)
    victim = daemons.spawn_worker(0)
    victim.claim(100)
    with dead(*daemons.managers):
        daemons.agents[0].kill()
        victim.kill()
        load.goes_on()
    wait_until(lambda: is_swept(daemons, 0))
    load.finish_unharmed()


@pytest.mark.parametrize("stall", STALLS)
@pytest.mark.parametrize("who", ["managers", "devices", "everything"])
def test_waking_from_a_stall_fences_nobody(configure, transport, who, stall):
    cluster = configure(transport=transport, managers=2).start()
    load = Load(cluster, 0, 1)
    everything = cluster.managers + cluster.devices + cluster.agents + load.workers
    with paused(*(everything if who == "everything" else getattr(cluster, who))):
        time.sleep(stall)
        if who == "managers":
            load.goes_on()
    time.sleep(0.5)
    load.finish_unharmed()


def test_a_dead_host_is_fenced_while_every_managers_disk_hangs(configure):
    cluster = configure().start()
    manager = cluster.managers[0]
    cluster.tenure("quota", 0, "2GiB", "--timeout", "60s")
    hang_disk(manager)
    try:
        assert cluster.tenure("quota", 0, "1GiB", "--timeout", "2s", check=False).returncode == 1
        cluster.agents[1].kill()
        wait_until(lambda: cluster.host(1)["last_fence"], timeout=3 * SILENCE)
    finally:
        manager.kill()


def await_saved_quota(manager):
    file = manager.disk / "policy.json"
    wait_until(lambda: file.exists() and "quota" in file.read_text())


def hang_disk(manager):
    """Opening the draft of the policy now blocks, whichever thread does it."""
    for thread in Path(f"/proc/{manager.pid}/task").iterdir():
        os.mkfifo(manager.disk / f"policy.json.{thread.name}.new")


def test_a_manager_whose_disk_hangs_evicts_nothing_for_an_old_quota(configure):
    cluster = configure(size="8GiB", managers=3).start()
    hung = cluster.managers[0]
    cluster.tenure("quota", 0, "512MiB", "--timeout", "60s")
    await_saved_quota(hung)
    time.sleep(1.5)
    hang_disk(hung)
    saved = (hung.disk / "policy.json").read_bytes()
    try:
        cluster.tenure("quota", 1, "1GiB", "--timeout", "60s")
        time.sleep(1.5)
        cluster.tenure("quota", 0, "4GiB", "--timeout", "60s")
        time.sleep(2)
        worker = cluster.connect(0)
        cache = [worker.claim(1) for _ in range(1000)]
        for _ in range(200):
            cache.append(worker.claim(1, evict=lambda: cache.pop(0)))
            time.sleep(0.02)
        assert len(cache) == 1200
        assert (hung.disk / "policy.json").read_bytes() == saved, "its disk did not hang"
    finally:
        hung.kill()


def test_a_manager_whose_disk_hangs_stops_when_told(configure):
    cluster = configure(managers=3).start()
    hung = cluster.managers[0]
    cluster.tenure("quota", 0, "512MiB", "--timeout", "60s")
    await_saved_quota(hung)
    hang_disk(hung)
    saved = (hung.disk / "policy.json").read_bytes()
    cluster.tenure("quota", 1, "1GiB", "--timeout", "60s")
    time.sleep(1.5)
    assert hung.stop() == 0
    assert (hung.disk / "policy.json").read_bytes() == saved, "its disk did not hang"
