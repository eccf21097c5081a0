"""claim_many and release_many, and asyncio's calls that end without a turn of the event loop."""

import asyncio
import itertools

import pytest

import tenure
from harness import wait_until


def test_each_claim_is_granted_or_refused_on_its_own(cluster):
    worker = cluster.connect()
    claims = worker.claim_many([1, 17, 2049, 4])
    assert isinstance(claims[2], tenure.Refused)
    assert claims[2].reason == "full"
    granted = [claims[0], claims[1], claims[3]]
    assert [len(claim.blocks) for claim in granted] == [1, 17, 4]
    assert len({block for claim in granted for block in claim.blocks}) == cluster.status()["owned"] == 22

    assert claims[0].release()
    assert worker.release_many([*claims, claims[1]]) == 2
    assert cluster.status()["owned"] == 0
    with pytest.raises(tenure.NotOwner):
        claims[1].read(0, 1)
    assert worker.claim_many([]) == []
    assert worker.release_many(iter(())) == 0


def test_many_claims_can_fill_the_pool_and_be_dropped(one_cluster):
    worker = one_cluster.connect()
    claims = worker.claim_many([2] * 1024, contiguous=True)
    assert sorted(block for claim in claims for block in claim.blocks) == list(range(2048))
    del claims
    wait_until(lambda: one_cluster.status()["owned"] == 0)


def test_bad_input_claims_and_releases_nothing(one_cluster):
    worker, other = one_cluster.connect(0), one_cluster.connect(1)
    for sizes in ([1, 0], [1, 65_537], itertools.repeat(1)):
        with pytest.raises(ValueError, match="65,?536"):
            worker.claim_many(sizes)
    with pytest.raises(TypeError, match="integer"):
        worker.claim_many([1, "2"])
    own, foreign = worker.claim(), other.claim()
    with pytest.raises(ValueError, match="another worker"):
        worker.release_many([own, foreign])
    for stranger in (7, None):
        with pytest.raises(TypeError, match="takes claims"):
            worker.release_many([own, stranger])
    assert one_cluster.status()["owned"] == 2


def test_timeouts_and_fences(one_cluster):
    worker = one_cluster.connect()
    held = worker.claim_many([1, 2])
    one_cluster.devices[0].pause()
    assert [type(each) for each in worker.claim_many([3, 4], timeout=0.05)] == [tenure.Unavailable] * 2
    with pytest.raises(tenure.Unavailable):
        worker.release_many(held, timeout=0.05)
    one_cluster.devices[0].resume()
    wait_until(lambda: one_cluster.status()["owned"] == 0)

    held = worker.claim_many([1, 2])
    one_cluster.tenure("fence", 0)
    assert worker.release_many(held) == 0


def test_asyncio_has_the_same_calls(cluster):
    worker = tenure.aio.Worker(cluster.connect())

    async def main():
        for _ in range(50):
            first, refused, last = claims = await worker.claim_many([1, 2049, 3])
            assert isinstance(refused, tenure.Refused)
            await last.write(0, b"x")
            assert (await first.read(0, 1), await last.read(0, 1)) == (b"\0", b"x")
            assert await worker.release_many(claims) == 2
            with pytest.raises(tenure.NotOwner):
                await last.read(0, 1)

    asyncio.run(main())
    assert cluster.status()["owned"] == 0


def test_a_task_that_only_makes_calls_lets_others_run_and_can_be_cancelled(cluster):
    worker = tenure.aio.Worker(cluster.connect())

    async def churn():
        while True:
            await (await worker.claim()).release()

    async def main():
        task = asyncio.create_task(churn())
        for _ in range(20):
            await asyncio.sleep(0.001)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        await asyncio.to_thread(wait_until, lambda: cluster.status()["owned"] == 0)

    asyncio.run(main())
