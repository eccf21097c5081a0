"""A raw store reaches only its own worker's claims, and a sibling uses a permit."""

import asyncio
import concurrent.futures
import contextlib
import json
import threading

import pytest

import tenure
from faults import Cuts
from harness import BLOCK, wait_until


@pytest.mark.parametrize("by_sibling", [False, True])
def test_a_take_reads_no_earlier_raw_store(one_cluster, by_sibling):
    worker = one_cluster.connect(0)
    storer = one_cluster.connect(0) if by_sibling else worker
    reserve = worker.reserve(8)
    wait_until(lambda: reserve.block_count)
    for block in range(worker.pool_blocks):
        with pytest.raises(tenure.NotOwner):
            storer.store(block * BLOCK, b"late")
    assert reserve.take().read(0, 4) == bytes(4)


def test_takes_are_blank_while_stores_chase_each_victim(configure):
    cluster = configure(hosts=1, size="32MiB").start()
    worker, over, stamps = cluster.connect(0), threading.Event(), {}
    reserve, held = worker.reserve(4), []

    def chase():
        while not over.is_set():
            for block in range(worker.pool_blocks):
                stamp = stamps.get(block, 0) + 1
                with contextlib.suppress(tenure.NotOwner):
                    worker.store(block * BLOCK, stamp.to_bytes(8, "little"))
                stamps[block] = stamp

    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        chasing = thread.submit(chase)
        try:
            for _ in range(500):
                ended = dict(stamps)
                held.append(claim := reserve.take(evict=lambda: held.pop(0) if held else None))
                seen = int.from_bytes(claim.read(0, 8), "little")
                assert seen == 0 or seen > ended.get(claim.blocks[0], 0), "that store ended before the take"
        finally:
            over.set()
        chasing.result()
    cluster.audit()


def test_the_device_logs_each_store_that_misses_its_workers_claims(configure):
    cluster = configure(hosts=1, size="32MiB").start()
    worker, sibling = cluster.connect(0), cluster.connect(0)
    own, others, reserve = worker.claim(1), sibling.claim(1), worker.reserve(4)
    worker.claim(1).give(0, "offered")
    wait_until(lambda: reserve.block_count)
    others.write(0, b"kept")
    for block in range(worker.pool_blocks):
        with contextlib.nullcontext() if block in own.blocks else pytest.raises(tenure.NotOwner):
            worker.store(block * BLOCK, b"mine")
    assert (own.read(0, 4), worker.load(others.blocks[0] * BLOCK, 4)) == (b"mine", b"kept")

    def rejected():
        lines = cluster.tenure("log", "--rejected", "--json").stdout.splitlines()
        return [json.loads(line)["op"] for line in lines].count("store")

    wait_until(lambda: rejected() == worker.pool_blocks - 1)
    cluster.audit()


def test_a_sibling_process_reaches_a_block_by_permit_while_its_claim_lasts(one_cluster):
    claim, sibling = one_cluster.connect(0).claim(2), one_cluster.spawn_worker(0)
    permit = claim.permit(1)
    assert permit.block == claim.blocks[1]
    sibling.store(5, b"hello", permit=permit)
    assert claim.read(BLOCK + 5, 5) == sibling.load(5, 5, permit=json.loads(json.dumps(permit))) == b"hello"
    with pytest.raises(tenure.NotOwner):
        one_cluster.connect(1).load(5, 5, permit=permit)
    claim.release()
    with pytest.raises(tenure.NotOwner):
        sibling.store(5, b"late", permit=permit)


def test_permits_work_in_asyncio(one_cluster):
    async def main():
        owner, sibling = (tenure.aio.Worker(one_cluster.connect(0)) for _ in range(2))
        claim, buffer = await owner.claim(), bytearray(2)
        await sibling.store(5, b"hi", permit=claim.permit())
        assert await sibling.load_into(5, buffer, permit=claim.permit()) == 2
        assert await sibling.load(5, 2, permit=claim.permit()) == await claim.read(5, 2) == buffer == b"hi"

    asyncio.run(main())


def test_a_bad_permit_is_a_bad_argument(one_cluster):
    worker = one_cluster.connect(0)
    claim = worker.claim(1)
    for permit in (7, "abc", (1, 2)):
        with pytest.raises(TypeError, match="three numbers"):
            worker.store(0, b"x", permit=permit)
    for permit in ((0, 0, 0), (-1, 2, 3), (1, 2.0, 3), (1, 2, 1 << 64)):
        with pytest.raises(ValueError, match="not a claim's permit"):
            worker.store(0, b"x", permit=permit)
    with pytest.raises(ValueError, match="pass the end"):
        worker.load(BLOCK, 1, permit=claim.permit())
    with pytest.raises(ValueError, match="has no block 1"):
        claim.permit(1)


def is_dead(permit, worker):
    with contextlib.suppress(tenure.NotOwner):
        worker.store(0, b"late", permit=permit)
        return False
    return True


def test_an_evicted_claims_permit_fails_in_a_sibling_and_its_successors_works(configure):
    cluster = configure(hosts=1, size="16MiB").start()
    reserve, sibling, held, victims = cluster.connect(0).reserve(2), cluster.connect(0), [], []

    def evict():
        victims.append(held[0].permit())
        return held.pop(0)

    for _ in range(200):  # so that the narrow build's generations wrap
        held.append(reserve.take(evict=evict))
        assert not is_dead(held[-1].permit(), sibling)
        while victims:
            assert is_dead(victims.pop(), sibling)


def test_a_dropped_claims_permit_fails_in_a_sibling_that_joined_the_next_agent(configure):
    cluster = configure(hosts=1)
    cuts = Cuts(cluster)
    owner = cluster.start().connect(0)
    claim = owner.claim(1)
    permit = claim.permit()
    cluster.agents[0].restart()
    sibling = cluster.connect(0)
    assert not is_dead(permit, sibling)
    with cuts.cut("worker", owner.slot):
        del claim
        assert is_dead(permit, sibling)


def test_a_permit_ends_as_its_claim_is_put_back(configure):
    cluster = configure()
    cuts = Cuts(cluster)
    owner, sibling = cluster.start().connect(0), cluster.connect(0)
    cluster.connect(1).claim(1).give(0, "gift")
    claim, own = owner.accept("gift"), owner.claim(1)
    permit, kept = claim.permit(), own.permit()
    with pytest.raises(ValueError, match="accepted"):
        own._put_back()
    assert not is_dead(permit, sibling) and not is_dead(kept, sibling)
    with cuts.cut("worker", owner.slot):
        claim._put_back()
        assert is_dead(permit, sibling)


def test_a_drop_ends_the_permits_of_all_its_blocks_and_revives_none(configure):
    cluster = configure(hosts=1, size="1GiB")
    cuts = Cuts(cluster)
    owner = cluster.start().connect(0)
    sibling, large = cluster.connect(0), owner.claim(512)
    large.release_blocks([large.blocks[200]])
    small = owner.claim(1, wait=True)
    permits = [small.permit(), *(large.permit(index) for index in range(512) if index != 200)]
    assert not any(is_dead(permit, sibling) for permit in permits)
    with cuts.cut("worker", owner.slot):
        del small, large
        assert all(is_dead(permit, sibling) for permit in permits)


@pytest.mark.parametrize("way", ["release", "release_many", "release_blocks"])
def test_a_release_that_times_out_still_ends_its_permits(configure, way):
    cluster = configure(hosts=1)
    cuts = Cuts(cluster)
    owner = cluster.start().connect(0)
    sibling, claim = cluster.connect(0), owner.claim(2)
    first, second = claim.permit(0), claim.permit(1)
    with cuts.cut("worker", owner.slot):
        with pytest.raises(tenure.Unavailable):
            if way == "release":
                claim.release(timeout=0.05)
            elif way == "release_many":
                owner.release_many([claim], timeout=0.05)
            else:
                claim.release_blocks(claim.blocks[:1], timeout=0.05)
        assert (is_dead(first, sibling), is_dead(second, sibling)) == (True, way != "release_blocks")


def test_a_load_past_the_pools_end_is_a_bad_argument(configure):
    worker = configure(hosts=1).start().connect(0)
    with pytest.raises(ValueError, match="within one device"):
        worker.load(worker.pool_blocks * BLOCK, 1, timeout=30)
