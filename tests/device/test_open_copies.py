"""Open bugs in copied and doubled machines. Each test asks for the right behaviour, and so fails."""

import contextlib

import pytest

import tenure
from faults import claim_when_free
from snapshots import lost_past

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="a mark from the lost past ends the memory, however late", raises=tenure.Fenced)
def test_a_worker_that_wakes_long_after_a_restore_costs_no_other_host_a_later_claim(configure):
    cluster = configure(size="16MiB")
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    with lost_past(cluster):
        sleeper = cluster.spawn_worker(0)
        early = sleeper.claim(1)
        sleeper.pause()
    later = claim_when_free(cluster.connect(1), 1)
    later.write(0, b"kept")
    sleeper.resume()
    with contextlib.suppress(tenure.Fenced):
        early.read(0, 1)
    assert later.read(0, 4) == b"kept"
