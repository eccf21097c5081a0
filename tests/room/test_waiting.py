"""Claims that wait for room."""

import asyncio
import concurrent.futures
import gc
import time

import pytest

import tenure
import tenure.aio


def test_a_waiting_claim_is_granted_when_room_comes_and_refused_at_its_timeout(cluster):
    holder, waiter = cluster.connect(0), cluster.connect(0)
    everything = holder.claim(holder.pool_blocks)
    with pytest.raises(tenure.Refused) as refusal:
        waiter.claim(4, wait=True, timeout=3)
    assert refusal.value.reason == "full"

    async def wait_for_room():
        async with await tenure.aio.connect(cluster.dir, 0) as worker:
            return len((await worker.claim(4, wait=True, timeout=60)).blocks)

    with concurrent.futures.ThreadPoolExecutor() as threads:
        blocking = threads.submit(waiter.claim, 4, contiguous=True, wait=True, timeout=60)
        awaiting = threads.submit(asyncio.run, wait_for_room())
        assert not concurrent.futures.wait([blocking, awaiting], timeout=0.3).done
        everything.release_blocks(everything.blocks[:4] + everything.blocks[512:520])
        run = blocking.result().blocks
        assert run == list(range(run[0], run[0] + 4))
        assert awaiting.result() == 4


@pytest.mark.parametrize("call", ["claim", "claim_many"])
def test_a_cancelled_claim_stops_waiting_and_does_not_keep_its_loop_from_closing(cluster, call):
    holder, waiter = cluster.connect(0), tenure.aio.Worker(cluster.connect(0))
    everything = holder.claim(holder.pool_blocks)

    async def give_up():
        waiting = getattr(waiter, call)(4 if call == "claim" else [4, 8], wait=True, timeout=60)
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(waiting, 0.1)

    began = time.monotonic()
    asyncio.run(give_up())
    gc.collect()
    assert time.monotonic() - began < 30
    assert everything.release()
