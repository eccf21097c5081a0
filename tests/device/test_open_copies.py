"""Open bugs in copied and doubled machines. Each test asks for the right behaviour, and so fails."""

import contextlib
import sys

import pytest

import tenure
from faults import claim_when_free
from harness import run
from snapshots import lost_past

pytestmark = pytest.mark.release_only

# _Fork runs no handlers, so the library can no more tell than in a copy of a virtual machine.
CLONE = """
import ctypes, os, sys, tenure
reserve = tenure.connect(sys.argv[1], head=0).reserve(64)
copy = ctypes.PyDLL(None)._Fork()
os.write(1, b"%d\\n" % reserve.take().blocks[0])
if copy:
    os.waitpid(copy, 0)
os._exit(0)
"""


@pytest.mark.xfail(reason="a take asks nobody, and both copies have the same memory", raises=AssertionError)
def test_the_two_copies_of_a_cloned_worker_take_different_blocks(configure):
    cluster = configure(transport="tcp").start()
    first, second = run(sys.executable, "-c", CLONE, cluster.dir).stdout.split()
    assert first != second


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
