"""Offers whose calls are cancelled, interrupted or closed, and releases by tag."""

import asyncio
import concurrent.futures
import contextlib
import os
import signal
import threading
import time

import pytest

import tenure
import tenure.aio
from faults import paused
from harness import wait_until, watch


def given(giver, tag="kv"):
    claim = giver.claim(4)
    claim.write(0, b"state")
    claim.give(1, tag)


async def won_but_not_delivered(cluster, worker, **options):
    """An accept whose offer the library has taken, while the event loop has not run."""
    task = asyncio.ensure_future(worker.accept("kv", **options))
    await asyncio.sleep(0)
    wait_until(lambda: cluster.status()["offered"] == 0)
    return task


@pytest.mark.parametrize("cancels", [True, False], ids=["cancelled", "pending"])
def test_a_close_puts_back_a_hand_over_that_the_program_never_got(cluster, cancels):
    given(cluster.connect(0))

    async def run():
        worker = await tenure.aio.connect(cluster.dir, 1)
        task = await won_but_not_delivered(cluster, worker)
        if cancels:
            task.cancel()
        worker.blocking.close()
        with pytest.raises(asyncio.CancelledError if cancels else tenure.Unavailable):
            await task

    asyncio.run(run())
    assert cluster.connect(1).accept("kv").read(0, 5) == b"state"


def test_a_cancelled_accept_has_room_to_put_back_however_the_inbox_has_filled(cluster):
    giver = cluster.connect(0)
    given(giver)

    def fill_inbox():
        for claim in giver.claim_many([1] * 257):
            claim.give(1, "other")

    async def run():
        async with await tenure.aio.connect(cluster.dir, 1) as worker:
            task = await won_but_not_delivered(cluster, worker)
            with pytest.raises(tenure.Refused, match="248 offers"):
                fill_inbox()
            task.cancel()
            await asyncio.wait([task])

    asyncio.run(run())
    assert cluster.connect(1).accept("kv").read(0, 5) == b"state"


@pytest.mark.parametrize("blocks", [0, 2])
def test_a_cancelled_accept_of_part_of_an_extent_puts_back_the_whole(cluster, blocks):
    tenure.Fabric(cluster.dir).add(1, "kv", 8)

    async def run():
        async with await tenure.aio.connect(cluster.dir, 1) as worker:
            task = await won_but_not_delivered(cluster, worker, blocks=blocks)
            task.cancel()
            await asyncio.wait([task])
            assert len((await worker.accept("kv")).blocks) == 8

    asyncio.run(run())


def test_an_extent_that_is_put_back_without_some_blocks_can_be_accepted(cluster):
    tenure.Fabric(cluster.dir).add(1, "kv", 4)
    worker = cluster.connect(1)
    claim = worker.accept("kv")
    claim.release_blocks(claim.blocks[:1])
    claim._put_back()
    assert worker.accept("kv").blocks == claim.blocks[1:]


def test_an_extent_that_is_put_back_after_its_deadline_expires(configure):
    cluster = configure().start()
    fabric, worker = tenure.Fabric(cluster.dir), cluster.connect(1)

    def accepted():
        fabric.add(1, "kv", 4, lifetime=1)
        with contextlib.suppress(tenure.Unavailable):
            return worker.accept("kv", 1)

    claim = wait_until(accepted)
    time.sleep(1)
    claim._put_back()
    wait_until(lambda: "expire" in cluster.tenure("events").stdout and not cluster.status()["owned"])
    cluster.audit()


def test_an_id_adds_no_second_extent_while_the_first_is_put_back_in_a_full_inbox(tapped):
    cluster, tap = tapped()
    giver, worker, sibling = cluster.connect(0), cluster.connect(1), cluster.connect(1)
    fabric = tenure.Fabric(cluster.dir)
    first = fabric.add(1, "kv", 4, id="job", lifetime=600)
    claim = worker.accept("kv")
    for other in giver.claim_many([1] * 247):
        other.give(1, "other", lifetime=600)
    terms = tap.trap("worker", "store", head=1, least=216)
    claim._put_back()
    terms.wait()
    assert sibling.accept("other").release()
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        repeat = thread.submit(fabric.add, 1, "kv", 4, id="job")
        watch(repeat.done, 0.3)
        terms.let_go()
        assert repeat.result().ranges == first.ranges


@pytest.mark.release_only
def test_the_rest_of_an_extent_is_free_when_its_accept_returns(configure):
    cluster = configure(size="16MiB", transport="tcp").start()
    worker, rival, fabric = cluster.connect(0), cluster.connect(1), tenure.Fabric(cluster.dir)
    for _ in range(100):
        fabric.add(0, "kv", 8)
        began = time.monotonic()
        with worker.accept("kv", blocks=1):
            rival.claim(7, wait=time.monotonic() - began > 0.05).release()  # the accept waits no longer


def test_a_give_that_is_interrupted_before_its_last_step_leaves_the_claim(daemons):
    giver = daemons.connect(0)
    claim = giver.claim(2)
    claim.write(0, b"state")

    def interrupt():
        wait_until(lambda: not claim.held_blocks)
        os.kill(os.getpid(), signal.SIGUSR1)

    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    daemons.devices[0].pause()
    try:
        threading.Thread(target=interrupt).start()
        with pytest.raises(KeyboardInterrupt):
            claim.give(1, "kv", 60)
    finally:
        daemons.devices[0].resume()
        signal.signal(signal.SIGUSR1, before)
    assert claim.read(0, 5) == b"state"
    with pytest.raises(tenure.Unavailable):
        daemons.connect(1).accept("kv", 0.2)


def test_a_release_by_tag_waits_for_a_holder_that_is_late(cluster):
    giver, prompt, late = cluster.connect(0), cluster.connect(1), cluster.spawn_worker(1)
    given(giver)
    late.execute("claim = worker.accept('kv'); requests = worker.release_requests()")
    tenure.Fabric(cluster.dir).add(1, "kv", 1)
    prompt.accept("kv").release()
    late.pause()
    assert tenure.Fabric(cluster.dir).release(1, tag="kv", wait=0.2) == 4
    late.resume()
    late.execute("assert requests.get(30).claims == [claim.id]; claim.release()")
    wait_until(lambda: not tenure.Fabric(cluster.dir).list().releases)


def test_a_release_by_tag_counts_a_hand_over_that_a_full_inbox_has_no_record_for(cluster):
    giver, holder = cluster.connect(0), cluster.connect(1)
    given(giver)
    claim = holder.accept("kv")
    for other in giver.claim_many([1] * 248):
        other.give(1, "other")
    assert tenure.Fabric(cluster.dir).release(1, tag="kv") == len(claim.blocks)


def test_a_request_reaches_a_claim_whose_give_is_being_refused(cluster):
    cluster.tenure("quota", 1, "0")
    worker, fabric, over = cluster.connect(0), tenure.Fabric(cluster.dir), threading.Event()
    older, newer = worker.claim(4), worker.claim(4)
    requests = worker.release_requests()

    def retry():
        while not over.is_set():
            with pytest.raises(tenure.Refused):
                older.give(1, "kv")

    giving = threading.Thread(target=retry)
    giving.start()
    try:
        for _ in range(5):
            time.sleep(0.01)
            fabric.release(0, range=range(max(older.blocks + newer.blocks) + 1))
            assert sorted(requests.get(30).claims) == [older.id, newer.id]
    finally:
        over.set()
        giving.join()


@pytest.mark.release_only
def test_a_release_knows_its_tag_though_room_is_made_in_the_inbox_once_the_holder_has_obeyed(configure):
    cluster = configure().up()
    fabric, giver = tenure.Fabric(cluster.dir), cluster.connect(0)
    holder, late = cluster.connect(1), cluster.spawn_worker(1)
    for other in giver.claim_many([1] * 140):
        other.give(1, "other")
    late.execute("claim = worker.accept('other')")
    given(giver)
    claim, requests = holder.accept("kv"), holder.release_requests()
    with concurrent.futures.ThreadPoolExecutor() as threads:
        with paused(late):  # the release waits for its answer
            releasing = threads.submit(fabric.release, 1, tag="kv", wait=30)
            assert requests.get(30) and claim.release()
            tenure.Fabric(cluster.dir).add(1, "more", 1)
        assert releasing.result() == 0


def test_extents_that_were_released_leave_room_in_the_inbox(configure):
    cluster = configure().up()
    fabric, worker = tenure.Fabric(cluster.dir), cluster.connect(1)
    named = fabric.add(1, "kv", 1, id="job")
    worker.accept("kv").release()
    for _ in range(300):
        fabric.add(1, "kv", 1)
        worker.accept("kv").release()
    given(cluster.connect(0))
    repeated = fabric.add(1, "kv", 1, id="job")
    assert (repeated.accepted, repeated.ranges) == (True, named.ranges)


@pytest.mark.release_only
@pytest.mark.parametrize("is_issued_first", [True, False])
def test_a_release_ends_the_permits_of_a_claim_whose_give_is_open(tapped, is_issued_first):
    cluster, tap = tapped()
    giver, sibling = cluster.connect(0), cluster.connect(0)
    claim = giver.claim(200)
    permit = is_issued_first and claim.permit()
    for _ in range(100):  # the last step, and each repeat of it
        tap.trap("worker", "cas", head=0, least=4000)

    def give_is_left_open():
        with pytest.raises(tenure.Unavailable) as failure:
            claim.give(1, "kv", timeout=1)
        return "either on offer or the claim's again" in str(failure.value)

    wait_until(give_is_left_open)
    permit = permit or claim.permit()
    claim.release()
    with pytest.raises(tenure.NotOwner):
        sibling.store(0, b"stale", permit=permit, timeout=60)


def test_permits_outlast_a_refused_give_and_end_with_a_later_drop(configure):
    cluster = configure().up()
    giver, sibling = cluster.connect(0), cluster.connect(0)
    cluster.tenure("quota", 1, "2MiB")
    claim = giver.claim(300)
    permits = [claim.permit(index) for index in (0, 150, 299)]
    with pytest.raises(tenure.Refused):
        claim.give(1, "kv")
    for permit in permits:
        sibling.store(0, b"kept", permit=permit)
    assert claim.read(0, 4) == b"kept"
    del claim
    for permit in permits:
        with pytest.raises(tenure.NotOwner):
            sibling.load(0, 4, permit=permit)
