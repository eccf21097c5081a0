"""Large batches must not outlast their timeout, use up memory, or hold an event loop."""

import asyncio
import mmap
import resource
import sys

import pytest
from test_binding import script

import tenure
from faults import paused
from harness import BLOCK, BUILD, ROOT, run

TIMES_OUT = """
import ctypes, sys, remote, tenure
MOST = 65_536
worker, heap = tenure.connect(sys.argv[1], 0), ctypes.CDLL(None)
heap.end_shortage.restype = ctypes.c_bool
held = worker.claim_many([1] * MOST, timeout=60)
pages = [(claim, 0, bytearray(1)) for claim in held]
assert not any(worker.read_many(pages, timeout=60))
remote.pause(int(sys.argv[2]))
for call, items in (worker.claim_many, [1] * MOST), (worker.read_many, pages):
    outcomes = call(items, timeout=0.0001)
    assert all(isinstance(each, tenure.Unavailable) for each in outcomes)
    assert len(set(outcomes)) < MOST / 100, "it made an exception for each"
    assert "could begin" in str(outcomes[MOST // 2]), "it began items after its deadline"
heap.begin_shortage(ctypes.c_int64(MOST // 4), False)
try:
    worker.release_many(held, timeout=0.01)
except tenure.Unavailable:
    print("it allocated for each" if heap.end_shortage() else "timed out")
"""


@pytest.fixture
def large(configure):
    return configure(size="8TiB", hosts=1, transport="tcp").start()


@pytest.mark.release_only
def test_a_batch_that_times_out_does_little_for_each_item(large):
    argv = [sys.executable, "-c", TIMES_OUT, large.dir, large.devices[0].pid]
    done = run(*argv, env={"LD_PRELOAD": str(BUILD / "test/libshort_heap.so")}, cwd=ROOT / "tests/harness")
    assert done.stdout == "timed out\n"


@pytest.mark.release_only
def test_a_batch_needs_memory_only_for_what_the_pool_has(large):
    body = """
import resource
resource.setrlimit(resource.RLIMIT_AS, (2 << 30, 2 << 30))
outcomes = worker.claim_many([65536] * 4096, timeout=60)
print(*(sum(isinstance(each, kind) for each in outcomes) for kind in (tenure.Claim, tenure.Refused)))
"""
    with script(large, body) as process:
        said, complaints = process.communicate()
    assert (process.returncode, complaints) == (0, "")
    granted, refused = map(int, said.split())
    assert (granted >= 60, granted + refused) == (True, 4096)


@pytest.mark.release_only  # a sanitizer touches pages of its own
def test_gathered_writes_leave_the_event_loop_free(daemons):
    """They neither wait for the device nor copy on the loop's thread, which would meet each page's fault."""
    worker = tenure.aio.Worker(daemons.connect())
    untouched = mmap.mmap(-1, 128 * BLOCK, mmap.MAP_PRIVATE)
    untouched.madvise(mmap.MADV_NOHUGEPAGE)
    pages = (memoryview(untouched)[at:][:BLOCK] for at in range(0, len(untouched), BLOCK))

    def faults():
        return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt

    async def main():
        claims = await worker.claim_many([1] * 128)
        await claims[0].write(0, bytes(BLOCK), timeout=60)  # which opens the link
        with paused(daemons.devices[0]):
            before = faults()
            writes = [asyncio.create_task(claim.write(0, next(pages), timeout=300)) for claim in claims]
            await asyncio.sleep(0)  # until every write has begun
            assert (faults() - before) * mmap.PAGESIZE < len(untouched) / 4
            assert not any(write.done() for write in writes)
        await asyncio.gather(*writes)

    asyncio.run(main())
