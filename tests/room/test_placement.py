"""Whatever fits is granted, however the pool got into its state."""

import asyncio
import concurrent.futures
import contextlib
import functools
import os
import random
import struct

import pytest

import tenure
import tenure.aio
from faults import claim_until_refused
from harness import BLOCK, wait_until
from hints import GARBAGE, homes_offset
from unrefused import Stalls, Unrefused

SEGMENT = 512


def is_run(blocks):
    return blocks == list(range(blocks[0], blocks[0] + len(blocks)))


def test_one_hungry_worker_gets_every_block_among_idle_and_paused_hosts(configure, transport):
    cluster = configure(hosts=5, size="9GiB", transport=transport).start()
    cluster.tenure("silence", "1h")
    others = [cluster.spawn_worker(head) for head in range(1, 5)]
    held = [block for other in others for block in other.claim(3).blocks]
    others[0].pause()
    cluster.agents[1].pause()

    claims, reason = claim_until_refused(cluster.connect(0))

    assert reason == "full"
    assert sorted(held + [claim.blocks[0] for claim in claims]) == list(range(9 * SEGMENT))


def compete(worker):
    for _ in range(20):
        with contextlib.suppress(tenure.Refused):
            worker.claim(2).release()


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_claim_that_fits_is_granted_the_moment_that_its_rivals_have_stopped(daemons, hosts):
    if hosts == 2:
        daemons.managers[0].kill()  # the next test has one
    workers = [daemons.connect(index % hosts) for index in range(6)]
    held = workers[0].claim(workers[0].pool_blocks - 9)
    with concurrent.futures.ThreadPoolExecutor(len(workers)) as threads:
        for worker in workers * 10:
            list(threads.map(compete, workers))
            assert worker.claim(9).release()
    assert held.release()


@pytest.mark.quiet
def test_with_a_manager_it_is_granted_within_half_a_second_below_a_share_and_six_above(configure):
    cluster = configure().start()
    workers = [cluster.connect(index % 2) for index in range(6)]
    held = workers[0].claim(workers[0].pool_blocks - 9)

    def granted(worker):
        with contextlib.suppress(tenure.Refused):
            return worker.claim(9).release()

    with concurrent.futures.ThreadPoolExecutor(len(workers)) as threads:
        for worker in [*workers[1::2] * 3, workers[0], workers[2], workers[1]]:
            list(threads.map(compete, workers))
            wait_until(functools.partial(granted, worker), timeout=0.5 if worker.head == 1 else 6)
    assert held.release()


def test_a_release_makes_room_at_once_for_a_worker_that_was_refused(cluster):
    first, second = cluster.connect(0), cluster.connect(1)
    claims, _ = claim_until_refused(first, 4)
    for _ in range(20):
        with pytest.raises(tenure.Refused):
            second.claim()
        gone = claims.pop(random.Random(len(claims)).randrange(len(claims)))
        gone.release()
        claims.append(second.claim(4))
        assert sorted(claims[-1].blocks) == sorted(gone.blocks)


@pytest.mark.parametrize("segments", [16, pytest.param(8192, marks=pytest.mark.long)])
@pytest.mark.parametrize("ending", ["release", "fence", *GARBAGE])
def test_every_extent_can_be_claimed_after_single_blocks_filled_the_pool(configure, ending, segments):
    cluster = configure(hosts=3, size=f"{segments}GiB").up()
    workers = [cluster.connect(head) for head in (0, 1)]
    total = segments * SEGMENT
    # Beside a rival, a claim may be refused the last 0.3% of a device.
    claims = [workers[index % 2].claim(wait=total - index < 0.003 * total) for index in range(total)]
    chance = random.Random(1)
    if ending != "fence":
        chance.shuffle(claims)
        assert all(claim.release() for claim in claims)
    else:
        for head in (0, 1):
            cluster.tenure("fence", head)
        wait_until(lambda: cluster.status()["owned"] == 0)
    if ending in GARBAGE:
        words = struct.pack(f"{segments}Q", *(GARBAGE[ending](chance) for _ in range(segments)))
        with cluster.devices[0].memory.open("r+b") as memory:
            os.pwrite(memory.fileno(), words, homes_offset(segments * SEGMENT))

    extents, reason = claim_until_refused(cluster.connect(2), SEGMENT, True)

    assert (len(extents), reason) == (segments, "full")
    assert all(is_run(extent.blocks) for extent in extents)


@pytest.mark.parametrize("blocks", [17, 40, 700, 2048])
def test_runs_of_other_sizes_waste_next_to_nothing(configure, blocks):
    cluster = configure(size="24GiB").up()
    claims, _ = claim_until_refused(cluster.connect(), blocks, True)
    assert all(is_run(claim.blocks) for claim in claims)
    assert len(claims) * blocks >= 0.7 * 24 * SEGMENT


def test_the_one_gap_that_fits_is_found_and_a_longer_run_is_refused_as_fragmented(configure):
    cluster = configure(size="32GiB").up()
    filler = cluster.connect(0)
    everything = filler.claim(32 * SEGMENT)
    gap = list(range(20 * SEGMENT - 9, 20 * SEGMENT + 8))
    scattered = [block for block in range(0, 32 * SEGMENT, 3) if not 19 * SEGMENT <= block < 21 * SEGMENT]
    everything.release_blocks(gap + scattered)

    worker = cluster.connect(1)
    with pytest.raises(tenure.Refused) as refusal:
        worker.claim(18, contiguous=True)
    assert refusal.value.reason == "fragmented"
    assert worker.claim(17, contiguous=True).blocks == gap


def test_a_short_last_segment_is_used_and_never_passed(configure):
    cluster = configure(size=str(1023 * BLOCK)).up()
    worker = cluster.connect()
    with worker.claim(1023, contiguous=True) as claim:
        assert claim.blocks == list(range(1023))
    with pytest.raises(tenure.Refused):
        worker.claim(1024)
    assert cluster.status()["owned"] == 0


def test_claims_spill_over_to_the_other_devices(configure):
    cluster = configure(size="8GiB", devices=4).start()
    with Stalls(cluster) as stalls:
        claim = Unrefused(stalls, excuses=2)
        _held = [claim(8) for _ in range(SEGMENT)]
    assert claim_until_refused(claim.worker, 8) == ([], "full")


def test_runs_that_one_worker_asks_for_at_once_do_not_refuse_each_other(configure):
    cluster = configure(transport="tcp", size="1TiB").start()

    async def burst():
        async with await tenure.aio.connect(cluster.dir, 0) as worker:
            return await asyncio.gather(*(worker.claim(256, True, timeout=100) for _ in range(1000)))

    assert len({claim.blocks[0] for claim in asyncio.run(burst())}) == 1000
