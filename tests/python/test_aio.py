import asyncio
import contextlib
import gc

import numpy as np
import pytest

import tenure
from harness import BLOCK, wait_until


def test_the_main_job(cluster):
    async def main():
        async with await tenure.aio.connect(cluster.dir, head=1) as worker:
            assert (worker.head, worker.incarnation) == (1, cluster.host(1)["incarnation"])
            async with await worker.claim(blocks=3, contiguous=True) as claim:
                data = np.arange(claim.size // 8)
                await claim.write(0, data)
                copy = np.empty_like(data)
                assert await claim.read_into(0, copy) == claim.size
                assert (copy == data).all()
                address = claim.blocks[1] * BLOCK
                await worker.store(address, b"raw")
                assert await claim.read(BLOCK, 3) == await worker.load(address, 3) == b"raw"
                assert await worker.load_into(address, bytearray(2)) == 2
            assert await claim.release() is False
            assert cluster.status()["owned"] == 0

    asyncio.run(main())


def test_many_calls_at_once_and_from_one_loop_after_another(cluster):
    worker = tenure.aio.Worker(cluster.connect())

    async def job(number):
        async with await worker.claim(2) as claim:
            await claim.write(BLOCK - 1, number.to_bytes(2))
            return int.from_bytes(await claim.read(BLOCK - 1, 2))

    async def main():
        return await asyncio.gather(*map(job, range(300)))

    for _ in range(2):
        assert asyncio.run(main()) == list(range(300))


def test_errors_are_those_of_the_blocking_calls(one_cluster):
    worker = tenure.aio.Worker(one_cluster.connect())

    async def main():
        with pytest.raises(tenure.Refused) as refused:
            await worker.claim(2049)
        assert refused.value.reason == "full"
        with pytest.raises(ValueError, match="65,?536"):
            await worker.claim(0)
        claim = await worker.claim()
        with pytest.raises(TypeError, match="read-only"):
            await claim.read_into(0, b"x")
        one_cluster.tenure("fence", 0)
        with pytest.raises(tenure.Fenced):
            await claim.write(0, b"x")

    asyncio.run(main())


@pytest.mark.parametrize("turns", [0, 1, 2])
def test_a_claim_cancelled_before_or_just_after_its_grant_is_released(one_cluster, turns):
    worker = tenure.aio.Worker(one_cluster.connect())

    async def main():
        task = asyncio.create_task(worker.claim(5))
        await asyncio.sleep(0)
        wait_until(lambda: one_cluster.status()["owned"] == 5)  # without turning the loop
        for _ in range(turns):
            await asyncio.sleep(0)
        if task.cancel():
            with pytest.raises(asyncio.CancelledError) as traceback_kept:  # noqa: F841
                await task
        else:  # a task goes on in the very turn that finds its outcome
            assert (turns, len(task.result().blocks)) == (2, 5)
            del task
        await asyncio.to_thread(wait_until, lambda: one_cluster.status()["owned"] == 0)

    asyncio.run(main())


def test_a_cancelled_read_ends_only_once_its_buffer_is_free(one_cluster):
    claim = tenure.aio.Claim(one_cluster.connect().claim())
    buffer = bytearray(b"x")

    async def main():
        one_cluster.devices[0].pause()
        task = asyncio.create_task(claim.read_into(0, buffer, timeout=60))
        for _ in range(2):
            await asyncio.sleep(0.05)
            task.cancel()
        await asyncio.sleep(0.05)
        assert not task.done()
        one_cluster.devices[0].resume()
        with pytest.raises(asyncio.CancelledError):
            await task
        buffer.append(1)  # a BufferError, if it were still in use

    asyncio.run(main())


def test_a_loop_closed_with_calls_under_way_leaks_no_claim(one_cluster):
    worker = tenure.aio.Worker(one_cluster.connect())

    async def main():
        tasks = [asyncio.create_task(worker.claim(3)) for _ in range(50)]
        await asyncio.sleep(0)
        assert not any(task.done() for task in tasks)

    asyncio.run(main())
    gc.collect()
    worker.blocking.claim().release()  # so the earlier ones have reached the device
    wait_until(lambda: one_cluster.status()["owned"] == 0)


def test_a_cancelled_accept_leaves_the_offer_for_the_next(one_cluster):
    giver, receiver = (tenure.aio.Worker(one_cluster.connect(head)) for head in range(2))

    async def main():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(receiver.accept("kv", timeout=500), 0.05)
        given = await giver.claim(2)
        await given.write(BLOCK, b"kv")
        await given.give(1, "kv")
        claim = await receiver.accept("kv")
        assert await claim.read(BLOCK, 2) == b"kv"

        request = asyncio.ensure_future(anext(receiver.release_requests()))
        await asyncio.to_thread(one_cluster.tenure, "extent", "release", "--head", 1, "--range", "0-2047")
        assert await claim.release_blocks((await request).blocks) == 2

    asyncio.run(main())


def test_an_error_does_not_keep_a_dropped_claim_until_a_garbage_collection(one_cluster):
    worker = tenure.aio.Worker(one_cluster.connect())

    async def fail_while_holding():
        claim = await worker.claim()  # noqa: F841
        await worker.claim(2049)

    async def main():
        with contextlib.suppress(tenure.Refused):
            await fail_while_holding()
        await asyncio.to_thread(wait_until, lambda: one_cluster.status()["owned"] == 0)

    gc.disable()
    try:
        asyncio.run(main())
    finally:
        gc.enable()
