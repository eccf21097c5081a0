"""Large batches must not outlast their timeout, use up memory, or hold an event loop."""

import asyncio
import time

import pytest
from test_binding import script

import tenure
from harness import BLOCK

MOST = 65_536


@pytest.fixture
def large(configure):
    return configure(size="8TiB", hosts=1, transport="tcp").start()


def work_of(call):
    """In processor time, which a busy machine does not stretch."""
    began = time.process_time()
    outcome = call()
    return time.process_time() - began, outcome


@pytest.mark.release_only
def test_timing_out_costs_a_batch_little_beside_being_answered(large):
    worker = large.connect()
    answered, held = work_of(lambda: worker.claim_many([1] * MOST, timeout=60))
    pages = [(claim, 0, bytearray(1)) for claim in held]
    answered += work_of(lambda: worker.read_many(pages, timeout=60))[0]

    def release():
        with pytest.raises(tenure.Unavailable):
            worker.release_many(held, timeout=0.01)

    large.devices[0].pause()
    for call in (
        lambda: worker.claim_many([1] * MOST, timeout=0.01),
        lambda: worker.read_many(pages, timeout=0.01),
        release,
    ):
        work, outcomes = work_of(call)
        assert all(isinstance(each, tenure.Unavailable) for each in outcomes or [])
        assert work < answered / 2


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


@pytest.mark.release_only
def test_gathered_writes_leave_the_event_loop_free(cluster):
    worker = tenure.aio.Worker(cluster.connect())
    page = bytes(BLOCK)

    async def share_held(claims):
        began = time.monotonic()
        writes = asyncio.gather(*(claim.write(0, page, timeout=60) for claim in claims))
        await asyncio.sleep(0)  # until every write has begun
        held = time.monotonic() - began
        await writes
        return held / (time.monotonic() - began)

    async def main():
        claims = await worker.claim_many([1] * 128)
        return [await share_held(claims) for _ in range(6)]

    # The first round also waits for the device's memory. A busy machine can only raise a share.
    assert min(asyncio.run(main())[1:]) < 0.25
