"""Open bugs of the commands. Each test asks for the right behaviour, and so fails."""

import pytest

from faults import paused
from harness import watch

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="a worker that stalls looks like one that has died", raises=AssertionError)
def test_a_worker_that_is_paused_after_its_agent_has_stopped_keeps_its_claims(configure):
    cluster = configure().start()
    worker = cluster.spawn_worker(0)
    worker.claim(1)
    assert cluster.agents[0].stop() == 0
    with paused(worker):
        assert not watch(lambda: cluster.host(0)["state"] == "fenced", 45)
