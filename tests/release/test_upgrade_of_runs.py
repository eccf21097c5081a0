"""Waiting runs get their places in a pool of which a part is still of the previous release."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from releases import PREVIOUS, build, programs_of

pytestmark = pytest.mark.release_only


@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.parametrize("old", ["devices", "managers", "workers"])
def test_two_waiting_runs_are_granted(configure, old):
    cluster = configure(hosts=3, managers=2, size="8GiB")
    for daemon in [] if old == "workers" else getattr(cluster, old)[:1]:
        daemon.argv[0] = build(PREVIOUS) / "bin" / "tenure"
    cluster.start()
    holder = cluster.connect(0)
    held, requests = holder.claim(4096), holder.release_requests()
    held.release_blocks(range(0, 4096, 2))
    with programs_of(build(PREVIOUS)) if old == "workers" else contextlib.nullcontext():
        waiters = [cluster.spawn_worker(head) for head in (1, 2)]
    with ThreadPoolExecutor() as threads:
        claim = "run = worker.claim(512, contiguous=True, wait=True, timeout=60)"
        runs = [threads.submit(waiter.execute, claim) for waiter in waiters]
        while not all(run.done() for run in runs):
            if request := requests.get(0.05):
                held.release_blocks(set(request.blocks) & set(held.held_blocks))
    assert [run.exception() for run in runs] == [None, None]
    assert [cluster.host(head)["blocks"] for head in (1, 2)] == [512, 512]
    cluster.audit()
