"""Promise 11: no refusal, timeout, cancellation or stall destroys a hand-over."""

import asyncio
import contextlib
import json
import random
import time

import pytest

import tenure
import tenure.aio
from faults import settles_at
from harness import BLOCK, wait_until
from monitoring import address, get


def stamped(worker, blocks=3):
    claim = worker.claim(blocks)
    for index in (0, blocks - 1):
        claim.write(index * BLOCK, b"%08d" % index)
    return claim


def is_stamped(claim):
    return all(claim.read(index * BLOCK, 8) == b"%08d" % index for index in (0, len(claim.blocks) - 1))


def fill_inbox(giver, head, leave=0):
    for _ in range(248 - leave):
        giver.claim().give(head, "other", lifetime=600)


@pytest.mark.parametrize(
    ("hinder", "error", "why"),
    [
        (lambda cluster: cluster.tenure("ban", 1), tenure.Unavailable, "not attached"),
        (lambda cluster: cluster.tenure("host", "drain", 1), tenure.Refused, "quota"),
        (lambda cluster: cluster.tenure("quota", 1, "1000MiB"), tenure.Refused, "quota"),
        (lambda cluster: fill_inbox(cluster.connect(0), 1), tenure.Refused, "248 offers"),
    ],
    ids=["absent", "drained", "room-for-part", "inbox-full"],
)
def test_a_give_that_is_refused_leaves_the_claim_with_the_giver(configure, hinder, error, why):
    cluster = configure().up()
    giver = cluster.connect(0)
    claim = stamped(giver, 600)
    hinder(cluster)
    with pytest.raises(error, match=f"stays with the giver.*{why}"):
        claim.give(1, "kv")
    assert is_stamped(claim)
    claim.give(0, "kv")
    assert is_stamped(giver.accept("kv"))
    cluster.audit()


def test_a_give_of_several_requests_is_refused_whole_or_arrives_whole(configure):
    cluster = configure(size="32GiB").up()
    claim = stamped(cluster.connect(0), 9000)
    cluster.tenure("quota", 1, "16GiB")
    with pytest.raises(tenure.Refused):
        claim.give(1, "kv")
    assert is_stamped(claim)
    cluster.tenure("quota", 1, "18GiB")
    claim.give(1, "kv")
    received = cluster.connect(1).accept("kv")
    assert received.blocks == claim.blocks
    assert is_stamped(received)


@pytest.mark.parametrize(
    "arguments", [{"tag": ""}, {"tag": "t", "lifetime": 0}, {"tag": "t", "lifetime": 1e6}]
)
def test_a_give_with_a_bad_argument_changes_nothing(configure, arguments):
    claim = stamped(configure().up().connect(0))
    with pytest.raises(ValueError, match=r"tag|lifetime"):
        claim.give(1, **arguments)
    assert is_stamped(claim)


def test_a_give_that_times_out_leaves_the_claim_or_the_offer(cluster):
    giver, receiver = cluster.connect(0), cluster.connect(1)
    dice = random.Random(1)
    for _ in range(200):
        claim = stamped(giver)
        try:
            claim.give(1, "kv", 10 ** dice.uniform(-5.5, -3))
        except tenure.Unavailable as error:
            if "stays with the giver" in str(error):
                assert is_stamped(claim)
                claim.give(1, "kv")
        assert is_stamped(receiver.accept("kv"))
    settles_at(cluster, 0)


async def cancel_accept(worker, tag, delay):
    """Returns the claim if the accept ended first. The loop's own timers are no finer than a millisecond."""
    task = asyncio.ensure_future(worker.accept(tag))
    end = time.monotonic() + abs(delay)
    await asyncio.sleep(0)
    while time.monotonic() < end:
        await asyncio.sleep(0) if delay > 0 else time.sleep(0)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        return (await task).blocking


@pytest.mark.parametrize("inbox", ["roomy", "full"])
def test_an_accept_that_is_cancelled_at_any_moment_leaves_the_hand_over_for_the_next(cluster, inbox):
    giver, receiver, neighbour = cluster.connect(0), cluster.connect(1), cluster.connect(1)
    if inbox == "full":
        fill_inbox(giver, 1, leave=1)
    dice = random.Random(1)

    async def run():
        for _ in range(200):
            given = stamped(giver)
            given.give(1, "kv")
            delay = dice.choice([1, -1]) * 10 ** dice.uniform(-5, -2.5)
            claim = await cancel_accept(tenure.aio.Worker(receiver), "kv", delay)
            with claim or dice.choice([receiver, neighbour]).accept("kv") as claim:
                assert claim.blocks == given.blocks
                assert is_stamped(claim)

    asyncio.run(run())
    cluster.audit()


def test_wait_for_loses_no_hand_over(cluster):
    giver, receiver = cluster.connect(0), tenure.aio.Worker(cluster.connect(1))

    async def run():
        for micros in range(0, 1500, 10):
            stamped(giver).give(1, "kv")
            try:
                claim = await asyncio.wait_for(receiver.accept("kv"), micros / 1e6)
            except TimeoutError:
                claim = await receiver.accept("kv")
            assert is_stamped(claim.blocking)

    asyncio.run(run())


def test_an_accept_that_is_undone_with_the_inbox_full_keeps_the_contents_for_the_next(cluster):
    giver, receiver = cluster.connect(0), cluster.connect(1)
    stamped(giver).give(1, "kv")
    claim = receiver.accept("kv")
    fill_inbox(giver, 1)
    claim._put_back()
    assert is_stamped(receiver.accept("kv"))


@pytest.mark.parametrize("party", ["giver", "receiver"])
def test_a_worker_that_stalls_for_four_seconds_in_mid_step_loses_nothing(tapped, party):
    cluster, tap = tapped()
    giver, receiver = cluster.spawn_worker(0), cluster.spawn_worker(1)
    giver.execute("claim = worker.claim(200); claim.write(0, b'kept')")
    giver.execute("worker.claim().give(1, 'other')")  # so that janitors watch this inbox closely
    steps = {
        "giver": (giver, "claim.give(1, 'kv', timeout=60)"),
        "receiver": (receiver, "assert worker.accept('kv', timeout=60).read(0, 4) == b'kept'"),
    }
    for head, (name, (worker, code)) in enumerate(steps.items()):
        trap = tap.trap("worker", "cas", head=head, least=4000) if name == party else None
        worker.begin(code)
        if trap:
            trap.wait()
            worker.pause()
            time.sleep(4.5)
            trap.let_go()
            worker.resume()
        worker.finish()
    cluster.audit()


@pytest.mark.parametrize("blocks", [0, 1])
def test_an_accept_of_part_of_a_hand_over_fails_and_leaves_it_whole(cluster, blocks):
    receiver = cluster.connect(1)
    stamped(cluster.connect(0)).give(1, "kv")
    with pytest.raises(tenure.Unavailable, match="has 3 blocks and is taken whole"):
        receiver.accept("kv", blocks=blocks)
    claim = receiver.accept("kv", blocks=3)
    assert len(claim.blocks) == 3
    assert is_stamped(claim)


def test_the_receiver_has_the_givers_offsets_and_gaps(cluster):
    workers = [cluster.connect(0), cluster.connect(1)]
    claim = workers[0].claim(6)
    blocks = claim.blocks
    for index in range(6):
        claim.write(index * BLOCK, b"%d" % index)
    claim.release_blocks([blocks[0], blocks[2], blocks[5]])
    for head in (1, 0):
        claim.give(head, "kv")
        claim = workers[head].accept("kv")
        assert (claim.blocks, claim.held_blocks) == (blocks, [blocks[1], blocks[3], blocks[4]])
        assert [claim.read(index * BLOCK, 1) for index in (1, 3, 4)] == [b"1", b"3", b"4"]
        for index in (0, 2, 5):
            with pytest.raises(tenure.NotOwner):
                claim.read(index * BLOCK, 1)
    assert claim.release()
    settles_at(cluster, 0)


def test_an_accept_with_no_time_takes_an_offer_that_is_waiting(cluster):
    giver, receiver = cluster.connect(0), cluster.connect(1)
    cut_short = 0
    for _ in range(20):
        with pytest.raises(tenure.Unavailable):
            receiver.accept("kv", timeout=0)
        stamped(giver).give(1, "kv")
        began = time.monotonic()
        try:
            claim = receiver.accept("kv", timeout=0)
        except tenure.Unavailable:
            assert time.monotonic() - began > 0.09, "its look may last 100 ms"
            cut_short += 1
            claim = receiver.accept("kv")
        assert is_stamped(claim)
    assert cut_short < 10


def test_a_release_by_tag_finds_accepted_hand_overs_however_many_the_host_holds(cluster):
    giver, receiver = cluster.connect(0), cluster.connect(1)
    claims = []
    for number in range(300):
        giver.claim(2).give(1, f"kv-{number % 150}")
        claims.append(receiver.accept(f"kv-{number % 150}"))
    for _ in range(2):
        assert cluster.json("extent", "release", "--head", 1, "--tag", "kv-149") == {"outstanding": 4}
    request = receiver.release_requests().get(timeout=30)
    assert (request.tag, sorted(request.claims)) == ("kv-149", [claims[149].id, claims[299].id])
    claims[149].release()
    claims[299].release()
    assert tenure.Fabric(cluster.dir).list().extents == []

    unknown = cluster.tenure("extent", "release", "--head", 1, "--tag", "kv-150", check=False)
    assert "no extent, hand-over or offer" in unknown.stderr


@pytest.mark.parametrize("way", [["--range", "0-2047"], ["--size", "4GiB"]])
def test_a_worker_that_claims_again_what_it_returned_is_asked_again(cluster, way):
    worker = cluster.connect(0)
    heard = worker.release_requests()
    claim = worker.claim(2048)
    cluster.tenure("extent", "release", "--head", 0, *way)
    assert heard.get(timeout=30).amount == 2048
    claim.release()
    claim = worker.claim(5)
    again = heard.get(timeout=30)
    assert (again.amount, again.claims) == (5, [claim.id] if way[0] == "--range" else [])
    assert heard.get(timeout=1.5) is None


def test_the_giver_chooses_the_deadline_and_an_expiry_is_an_event_and_a_metric(configure):
    cluster = configure().up()
    giver = cluster.connect(0)
    stamped(giver).give(1, "long", lifetime=3600)
    stamped(giver, 5).give(1, "short", lifetime=3)
    wait_until(lambda: cluster.status()["offered"] == 3)
    [standing] = tenure.Fabric(cluster.dir).list().extents
    assert (standing.tag, standing.time_left > 3500) == ("long", True)

    [event] = map(json.loads, wait_until(lambda: cluster.tenure("events", "--json").stdout.splitlines()))
    assert (event["op"], event["head"], event["blocks_lost"]) == ("expire", 1, 5)
    counted = r'tenure_offers_expired_total{host="host-1"} 1'
    wait_until(lambda: counted in get(address(cluster, "manager"), "/metrics")[1])
    cluster.audit()
