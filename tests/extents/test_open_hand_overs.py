"""Open bugs of hand-overs. Each test asks for the right behaviour, and so fails."""

import pytest

import tenure
from harness import wait_until

pytestmark = pytest.mark.release_only


@pytest.mark.long
@pytest.mark.xfail(
    reason="only a living worker can put an offer back", raises=pytest.fail.Exception, strict=True
)
def test_a_close_while_an_accepts_last_step_is_unanswered_leaves_the_hand_over(tapped):
    cluster, tap = tapped()
    cluster.connect(0).claim(200).give(1, "kv", lifetime=600)
    worker = cluster.connect(1)
    last_step = tap.trap("worker", "cas", head=1, least=4000)
    with pytest.raises(tenure.Unavailable):
        worker.accept("kv", timeout=1)
    last_step.wait()
    with tap.condition("no replies", "worker", head=1):
        last_step.freed.set()
        wait_until(lambda: cluster.status()["offered"] == 0)
        worker.close(timeout=0.1)
    try:
        cluster.connect(1).accept("kv", timeout=5)
    except tenure.Unavailable:
        pytest.fail("the hand-over is gone")
