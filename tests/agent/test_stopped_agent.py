"""A host whose agent is stopped."""

import contextlib
import os
import signal
import time

import pytest

from faults import paused
from harness import wait_until, watch
from wiretap import Wiretap

pytestmark = pytest.mark.release_only


def test_a_worker_that_dies_while_its_agent_is_stopped_is_swept_within_a_second(configure):
    cluster = configure().start()
    dying, staying = cluster.spawn_worker(0), cluster.connect(0)
    claims = dying.claim(5), staying.claim(1)
    cluster.agents[0].stop()
    dying.kill()
    wait_until(lambda: cluster.status()["owned"] == len(claims[1].blocks), timeout=1)
    assert "rejected: 0" in cluster.tenure("audit").stdout


@pytest.mark.xfail(reason="it counts as a shutdown, which takes 5 s", raises=pytest.fail.Exception)
def test_so_is_the_last_worker_of_its_host(configure):
    cluster = configure().start()
    dying = cluster.spawn_worker(0)
    dying.execute("claim = worker.claim(5)")
    cluster.agents[0].stop()
    began = time.monotonic()
    dying.kill()
    wait_until(lambda: cluster.status()["owned"] == 0)
    if (took := time.monotonic() - began) > 1:
        pytest.fail(f"it took {took:.1f} s")


@pytest.mark.xfail(reason="no device can tell it from the next test's worker", raises=pytest.fail.Exception)
def test_a_worker_that_dies_while_nothing_else_of_its_host_runs_is_swept_within_a_second(configure):
    cluster = configure(transport="tcp").start()
    dying, staying = cluster.spawn_worker(0), cluster.spawn_worker(0)
    claims = dying.claim(5), staying.claim(1)
    kept = len(claims[1].blocks)
    with paused(staying):
        cluster.agents[0].stop()
        dying.kill()
        if not watch(lambda: cluster.status()["owned"] == kept, 1):
            pytest.fail("the dead worker keeps its blocks")


def test_a_paused_worker_whose_links_end_while_its_agent_is_stopped_keeps_its_claims(configure):
    cluster = configure(transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        cut_off = cluster.start().spawn_worker(0)
        claim = cut_off.claim(5)
        claim.write(0, b"kept")
        links = [link for link in tap.links if link.role == "worker"]
        sibling = cluster.spawn_worker(0)
        sibling.claim(1)
        with paused(cut_off, sibling):
            cluster.agents[0].stop()
            assert links
            for link in links:
                link.reset()
            assert not watch(lambda: cluster.status()["owned"] < 5, 1)
        assert claim.read(0, 4) == b"kept"


def test_the_workers_of_a_process_share_the_files_by_which_they_watch_others(configure):
    cluster = configure().start()
    workers = [cluster.connect(0) for _ in range(8)]
    dying = cluster.spawn_worker(0)
    dying.claim(5)
    cluster.agents[0].stop()
    dying.kill()
    wait_until(lambda: cluster.status()["owned"] == 0)
    files = []
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            files.append(os.readlink(f"/proc/self/fd/{number}"))
    locks = [file for file in files if file.startswith(str(cluster.runtime)) and "/worker-" in file]
    assert len(workers) <= len(locks) <= 2 * len(workers) + 1


def test_a_dead_workers_child_does_not_put_off_a_shutdowns_fence(daemons):
    parent = daemons.spawn_worker(0)
    parent.claim(5)
    child = parent.execute("import os, time\nresult = os.fork()\nif not result: time.sleep(60); os._exit(0)")
    try:
        assert daemons.agents[0].stop() == 0
        parent.kill()
        wait_until(lambda: daemons.status()["owned"] == 0, timeout=10)
    finally:
        os.kill(child, signal.SIGKILL)


def test_a_shutdown_frees_in_10_s_all_but_what_is_on_offer(configure):
    cluster = configure().start()
    dying = cluster.spawn_worker(0)
    dying.execute("claim = worker.claim(5)")
    cluster.connect(1).claim(1).give(0, "kv")
    cluster.agents[0].stop()
    dying.kill()
    wait_until(lambda: cluster.status()["free"] >= cluster.status()["total"] - 1, timeout=10)


def test_a_worker_that_is_paused_after_its_agent_has_stopped_keeps_its_claims(configure):
    cluster = configure().start()
    worker = cluster.spawn_worker(0)
    worker.claim(1)
    assert cluster.agents[0].stop() == 0
    with paused(worker):
        assert not watch(lambda: cluster.host(0)["state"] == "fenced", 45)
