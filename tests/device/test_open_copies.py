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


@pytest.mark.xfail(reason="the store's only witness is gone", raises=AssertionError)
def test_a_holder_reads_no_bytes_from_before_a_dead_siblings_store(configure):
    cluster = configure(size="16MiB")
    cluster.set_config("device", 0, log_size="4MiB")
    cluster.start().tenure("silence", "60s")
    claim, sibling = cluster.connect(0).claim(1), cluster.spawn_worker(0)
    claim.write(0, b"old")
    address = claim.blocks[0] * tenure.BLOCK_SIZE
    assert sibling.load(address, 3) == b"old"  # a later connection would bring it a mark
    with lost_past(cluster):
        sibling.store(address, b"new")
        sibling.kill()
    with contextlib.suppress(tenure.Fenced):
        assert claim.read(0, 3, timeout=60) == b"new"
