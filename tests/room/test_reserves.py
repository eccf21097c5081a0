"""Reserves, on real processes."""

import asyncio
import concurrent.futures
import contextlib
import os
import random
import time

import pytest

import tenure
import tenure.aio
from faults import Cuts, paused, settles_at
from harness import BLOCK, wait_until


def test_a_take_is_an_ordinary_claim_that_needs_no_device(daemons):
    worker = daemons.connect(0)

    def taken_without_the_device():
        """Never true of takes that need it. False if this test is held up, since an idle reserve shrinks
        each second, and serves nothing from a device that it knows to be silent."""
        with worker.reserve(blocks=256) as reserve, contextlib.suppress(tenure.Unavailable):
            if reserve.block_count == daemons.status()["owned"] == 256:
                with paused(daemons.devices[0]):
                    return reserve, [reserve.take(4, timeout=0) for _ in range(16)]
        return None

    reserve, claims = wait_until(taken_without_the_device)
    assert len({block for claim in claims for block in claim.blocks}) == 64
    assert daemons.status()["owned"] == 64

    claims[0].write(BLOCK - 2, b"hello")
    assert claims[0].read(BLOCK - 3, 7) == b"\0hello\0"
    claims[0].give(1, "kv")
    assert daemons.connect(1).accept("kv").read(BLOCK - 2, 5) == b"hello"
    assert all(claim.release() for claim in claims[1:])
    assert reserve.try_take() is None
    assert reserve.take().release()
    settles_at(daemons, 0)
    daemons.audit()


def test_a_host_that_is_cut_off_and_reclaimed_takes_no_block_that_another_holds(configure):
    cluster = configure(size="64MiB", transport="tcp")
    cuts = Cuts(cluster)
    cluster.start()
    fabric, rival = tenure.Fabric(cluster.dir), cluster.connect(1)
    assert rival.claim(1).release()
    reserve = cluster.connect(0).reserve(4)
    with cuts.cut("host", 0):
        fabric.reclaim(0)
        everything = rival.claim(32, wait=True, timeout=60)
        assert len(everything.blocks) == 32 and reserve.try_take() is None


@pytest.mark.release_only
def test_a_worker_that_its_restarted_agent_cannot_find_is_swept_only_after_its_lease(configure):
    cluster = configure(size="64MiB").start()
    rival, worker, agent = cluster.connect(1), cluster.spawn_worker(0), cluster.agents[0]
    worker.execute("claim = worker.claim()")
    (file,) = agent.memory.glob("worker-*")
    agent.stop()
    file.unlink()
    leased_until = time.monotonic() + 1
    worker.execute("reserve = worker.reserve(4)")
    wait_until(lambda: worker.execute("result = reserve.try_take() is not None"))
    worker.pause()
    agent.start()
    everything = rival.claim(32, wait=True, timeout=60)
    assert len(everything.blocks) == 32 and time.monotonic() > leased_until


def test_threads_that_share_a_reserve_never_get_a_block_twice_or_with_old_bytes(cluster):
    worker = cluster.connect(0)
    reserve = worker.reserve(64)

    def churn(seed):
        dice, held = random.Random(seed), []
        for turn in range(1000):
            claim, stamp = reserve.take(dice.choice([1, 2, 3, 70])), b"%4d%4d" % (seed, turn)
            assert claim.read(claim.size - 8, 8) == bytes(8)
            claim.write(claim.size - 8, stamp)
            held.append((claim, stamp))
            if len(held) > 3:
                claim, stamp = held.pop(dice.randrange(4))
                assert claim.read(claim.size - 8, 8) == stamp

    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        list(threads.map(churn, range(4)))
    reserve.close()
    settles_at(cluster, 0)
    cluster.audit()


def test_a_reserve_refills_by_itself_and_is_no_leak(cluster):
    reserve = cluster.connect(0).reserve(100)
    claims = [reserve.take(30), reserve.take(30)]
    wait_until(lambda: reserve.block_count == 100)
    assert cluster.status()["owned"] == 160
    cluster.tenure("check")
    reserve = None
    claims.clear()
    settles_at(cluster, 0)


def test_a_fence_takes_the_reserve_and_all_that_was_taken_from_it(cluster):
    worker = cluster.connect(0)
    reserve = worker.reserve(100)
    claim = reserve.take(2)
    cluster.tenure("fence", 0)
    with pytest.raises(tenure.Fenced):
        claim.read(0, 1)
    assert reserve.take(2).read(0, 1) == b"\0"
    wait_until(lambda: reserve.try_take(2)).write(0, b"new")


def test_an_idle_reserve_leaves_the_whole_pool_to_others(configure):
    cluster = configure().up()
    reserve = cluster.connect(0).reserve(100)
    settles_at(cluster, 0)
    everything = cluster.connect(1).claim(2048)
    assert reserve.block_count == 0
    with pytest.raises(tenure.Refused):
        reserve.take()
    everything.release()
    wait_until(reserve.try_take)


@pytest.mark.parametrize("way", [["--size", "200MiB"], ["--range", "0-2047"]])
def test_a_reserve_gives_its_blocks_back_when_asked_and_its_program_hears_nothing(configure, way):
    cluster = configure().up()
    worker = cluster.connect(0)
    heard = worker.release_requests()
    reserve = worker.reserve(100)
    wait_until(lambda: reserve.try_take(60)).release()  # or it would shrink after one second, and not five
    wait_until(lambda: reserve.block_count == 100)
    cluster.tenure("extent", "release", "--head", 0, *way, "--wait", "3s")
    assert reserve.block_count == 0
    assert heard.get(timeout=0) is None


def test_a_reserve_fits_a_quota_and_refuses_no_take_that_fits(configure):
    cluster = configure().up()
    cluster.tenure("quota", 0, "200MiB")
    reserve = cluster.connect(0).reserve(1000)
    assert 0 < reserve.block_count <= 100
    assert not cluster.status()["hosts"][0]["wants_more"]
    claims = [reserve.take(7) for _ in range(14)]
    claims.append(reserve.take(2))
    with pytest.raises(tenure.Refused, match="quota"):
        reserve.take()


def test_bad_arguments_a_closed_worker_and_a_forked_child_get_nothing(cluster):
    worker = cluster.connect(0)
    for blocks in (0, 65537):
        with pytest.raises(ValueError, match="1 to 65536"):
            worker.reserve(blocks)
    reserve = worker.reserve(10)
    with pytest.raises(ValueError, match="1 to 65536"):
        reserve.take(0)

    if (child := os.fork()) == 0:
        try:
            reserve.take()
        except tenure.Unavailable:
            del reserve
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0

    worker.close()
    for call in (reserve.take, lambda: worker.reserve(10)):
        with pytest.raises(tenure.Unavailable, match="closed"):
            call()
    reserve.close()
    settles_at(cluster, 0)


def test_a_reserve_under_asyncio(cluster):
    async def run():
        worker = tenure.aio.Worker(cluster.connect(0))
        async with await worker.reserve(16) as reserve:
            assert reserve.block_count == 16
            claims = [await reserve.take(blocks) for blocks in (4, 16, 40)]
        assert [len(claim.blocks) for claim in claims] == [4, 16, 40]
        assert await worker.release_many(claims) == 3

    asyncio.run(run())
    settles_at(cluster, 0)
