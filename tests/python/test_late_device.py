"""A worker that has joined while a device was away waits for that device, as any other does."""

import asyncio

import pytest

import tenure
import tenure.aio
from harness import BLOCK, kept_claim


@pytest.fixture
def away(configure):
    """A claim, its stopped device, and a worker that has never reached that."""
    cluster = configure(hosts=1, devices=2, size="1GiB").start()
    cluster.tenure("silence", "--suspend", "1h")
    claim = kept_claim(cluster.connect())
    device = cluster.devices[claim.blocks[0] // 256]
    device.stop()
    return claim, device, cluster.connect()


@pytest.mark.parametrize("ending", ["the device returns", "the worker closes"])
def test_loads_wait(away, ending):
    claim, device, late = away

    async def load():
        worker = tenure.aio.Worker(late)
        loads = asyncio.gather(
            worker.load(0, 4, permit=claim.permit(), timeout=300),
            worker.load(claim.blocks[0] * BLOCK, 4, timeout=300),
            return_exceptions=True,
        )
        await asyncio.sleep(0.05)
        assert not loads.done()
        device.start() if ending == "the device returns" else late.close()
        return await asyncio.wait_for(loads, 60)

    for outcome in asyncio.run(load()):
        assert outcome == b"kept" if ending == "the device returns" else "closed" in str(outcome)


def test_a_store_ends_at_its_timeout_and_is_never_sent(away):
    claim, device, late = away
    with pytest.raises(tenure.Unavailable):
        late.store(0, b"late", permit=claim.permit(), timeout=0.2)
    device.start()
    assert late.load(0, 4, permit=claim.permit(), timeout=60) == b"kept"
