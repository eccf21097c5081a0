"""A host whose agent is stopped."""

import pytest

from faults import paused
from harness import wait_until, watch

pytestmark = pytest.mark.release_only


def test_a_worker_that_dies_while_its_agent_is_stopped_is_swept_within_a_second(configure):
    cluster = configure().start()
    dying, staying = cluster.spawn_worker(0), cluster.connect(0)
    claims = dying.claim(5), staying.claim(1)
    cluster.agents[0].stop()
    dying.kill()
    wait_until(lambda: cluster.status()["owned"] == len(claims[1].blocks), timeout=1)
    assert "rejected: 0" in cluster.tenure("audit").stdout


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
