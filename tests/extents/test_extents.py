"""Add, release, reclaim, hand-over and defragmentation, on real processes."""

import concurrent.futures
import contextlib
import random
import subprocess
import threading
import time

import pytest

import tenure
from faults import settles_at
from harness import BLOCK, BUILD, TENURE, native_env, wait_until


def add(cluster, head, tag, *arguments):
    return cluster.json("extent", "add", "--head", head, "--tag", tag, *arguments)


def listed(cluster):
    return cluster.json("extent", "list")


def blocks_of(extent):
    return [run["first"] + index for run in extent["ranges"] for index in range(run["count"])]


def comply(worker, claim, times):
    """Answers that many release requests, on a thread."""
    requests = worker.release_requests()

    def answer():
        for _ in range(times):
            request = requests.get(timeout=30)
            claim.release_blocks(request.blocks or claim.blocks[-request.amount :])

    thread = threading.Thread(target=answer)
    thread.start()
    return thread


@pytest.mark.parametrize(
    "selection", [["--size", "80MiB"], ["--size", "80MiB", "--contiguous"], ["--range", "700-719,5,90-108"]]
)
def test_an_accepted_extent_is_an_ordinary_claim(cluster, selection):
    extent = add(cluster, 1, "weights", *selection)
    assert cluster.status()["offered"] == 40
    with pytest.raises(tenure.Unavailable):
        cluster.connect(0).accept("weights", timeout=0.2)

    claim = cluster.connect(1).accept("weights")
    assert claim.blocks == blocks_of(extent)
    claim.write(BLOCK - 2, b"hello")
    assert claim.read(BLOCK - 3, 7) == b"\0hello\0"
    assert [(e["tag"], e["state"], e["blocks"]) for e in listed(cluster)["extents"]] == [
        ("weights", "accepted", 40)
    ]
    assert claim.release()
    assert listed(cluster)["extents"] == []
    cluster.audit()


@pytest.mark.parametrize("taken", [0, 3])
def test_what_is_not_accepted_goes_back(cluster, taken):
    extent = add(cluster, 0, "t", "--size", "16MiB")
    claim = cluster.connect(0).accept("t", blocks=taken)
    assert claim.blocks == blocks_of(extent)[:taken]
    assert cluster.status()["offered"] == 0
    settles_at(cluster, taken)  # the accept waits only 50 ms for that


@pytest.mark.parametrize("managers_run", [True, False])
def test_an_offer_ends_at_its_deadline(daemons, managers_run):
    if not managers_run:
        daemons.managers[0].kill()
    add(daemons, 0, "t", "--size", "1GiB", "--deadline", "500ms")
    settles_at(daemons, 0)
    with pytest.raises(tenure.Unavailable):
        daemons.connect(0).accept("t", timeout=0.2)


def test_adds_with_one_id_are_one_offer_even_at_once_and_after_it_is_accepted(configure):
    cluster = configure(devices=2).up()
    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        extents = list(pool.map(lambda _: add(cluster, 0, "t", "--size", "8MiB", "--id", "job-1"), range(6)))
    claim = cluster.connect(0).accept("t")
    extents.append(add(cluster, 0, "t", "--size", "8MiB", "--id", "job-1"))

    assert [blocks_of(extent) for extent in extents] == [claim.blocks] * 7
    settles_at(cluster, 4)
    other = cluster.tenure(
        "extent", "add", "--head", 0, "--tag", "u", "--size", "8MiB", "--id", "job-1", check=False
    )
    assert "names another offer" in other.stderr


def test_an_id_keeps_its_size_after_parts_of_its_extent_were_put_back(cluster):
    fabric, worker = tenure.Fabric(cluster.dir), cluster.connect(1)
    fabric.add(1, "kv", 4, id="job", lifetime=600)
    claim = worker.accept("kv")
    for left in (3, 2):
        claim.release_blocks(claim.blocks[:1])
        claim._put_back()
        claim = worker.accept("kv")
        assert fabric.add(1, "kv", 4, id="job").blocks == left
        with pytest.raises(ValueError, match="names another offer, of 4 blocks"):
            fabric.add(1, "kv", left, id="job")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--size", "3MiB"], "whole number"),
        (["--size", "5GiB"], "refused (full)"),
        (["--size", "129GiB"], "1 to 65536"),
        (["--range", "9-3"], "not a range"),
        (["--range", "2047-2048"], "one device"),
        (["--range", "1-2,2-3"], "listed twice"),
        (["--range", "1-2", "--size", "4MiB"], "not both"),
        ([], "needs a size"),
    ],
)
def test_a_bad_add_says_why_and_changes_nothing(configure, arguments, message):
    cluster = configure().up()
    done = cluster.tenure("extent", "add", "--head", 0, "--tag", "t", *arguments, check=False)
    assert done.returncode != 0
    assert message in done.stderr
    assert cluster.status()["free"] == 2048


def test_an_add_respects_the_quota(cluster):
    cluster.tenure("quota", 0, "8MiB")
    done = cluster.tenure("extent", "add", "--head", 0, "--tag", "t", "--size", "16MiB", check=False)
    assert "quota" in done.stderr
    settles_at(cluster, 0)


def test_an_add_that_is_killed_at_any_moment_leaks_nothing(configure):
    cluster = configure(size="64GiB", latency="harsh").up()
    chance = random.Random(1)
    began = time.monotonic()
    add(cluster, 0, "t", "--size", "8GiB", "--deadline", "1s")
    took = time.monotonic() - began
    argv = [TENURE, "extent", "add", "--dir", cluster.dir, "--head", "0", "--tag", "t", "--size", "1GiB"]
    for _ in range(40):
        with subprocess.Popen(
            [*argv, "--deadline", "1s"], env=native_env(), stdout=subprocess.DEVNULL
        ) as adder:
            time.sleep(took * chance.random() ** 3)
            adder.kill()
    settles_at(cluster, 0)
    cluster.audit()


def test_a_release_by_tag_is_a_request_that_may_be_met_in_part(cluster):
    worker = cluster.connect(0)
    heard = worker.release_requests()
    unrelated = worker.claim(2)
    add(cluster, 0, "weights", "--size", "16MiB")
    claim = worker.accept("weights")
    claim.write(7 * BLOCK, b"kept")

    assert cluster.json("extent", "release", "--head", 0, "--tag", "weights") == {"outstanding": 8}
    request = heard.get(timeout=30)
    assert (request.tag, request.blocks, request.claims) == ("weights", claim.blocks, [claim.id])
    assert claim.release_blocks(claim.blocks[:5]) == 5
    assert [asked["outstanding"] for asked in listed(cluster)["releases"]] == [3]
    assert claim.read(7 * BLOCK, 4) == b"kept"
    with pytest.raises(tenure.NotOwner):
        claim.read(0, 1)
    claim.release()
    assert listed(cluster)["releases"] == []
    assert cluster.status()["owned"] == len(unrelated.blocks)


def test_releases_by_range_and_by_amount_can_be_waited_for(cluster):
    worker = cluster.connect(0)
    claim = worker.claim(100, contiguous=True)
    first = claim.blocks[0]
    complying = comply(worker, claim, times=2)

    cluster.tenure("extent", "release", "--head", 0, "--range", f"{first + 10}-{first + 19}", "--wait", "30s")
    assert cluster.status()["owned"] == 90
    cluster.tenure("extent", "release", "--head", 0, "--size", "60MiB", "--wait", "30s")
    assert cluster.status()["owned"] == 60
    complying.join()


def test_a_request_that_was_missed_is_learned_from_the_pool_and_ignoring_it_costs_nothing(daemons):
    worker = daemons.connect(0)
    claim = worker.claim(4)
    daemons.agents[0].stop()
    ignored = daemons.tenure(
        "extent", "release", "--head", 0, "--size", "4MiB", "--wait", "100ms", check=False
    )
    assert ignored.returncode == 1
    assert worker.release_requests().get(timeout=30).amount == 2
    claim.write(0, b"still mine")
    assert daemons.status()["owned"] == 4


def test_reclaim_says_what_is_lost_and_frees_it_with_no_manager(daemons):
    daemons.managers[0].kill()
    claim = daemons.connect(1).claim(7)
    add(daemons, 1, "t", "--size", "4MiB")
    assert daemons.tenure("extent", "reclaim", "--head", 1).stdout.startswith("Host 1 will lose 9 blocks")
    assert daemons.status()["free"] == 2048
    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 1)
    assert fenced.value.cause == "reclaim"


def test_what_a_host_holds_is_not_understated_while_a_device_is_down(configure):
    cluster = configure(devices=2).start()
    worker = cluster.connect(1)
    claims = [worker.claim(1000, wait=True) for _ in range(2)]
    assert [claim.blocks[0] // 1024 for claim in claims] in ([0, 1], [1, 0])
    cluster.devices[1].kill()
    with pytest.raises(tenure.Unavailable, match="device 1"):
        tenure.Fabric(cluster.dir).held_by(1, timeout=1)

    done = cluster.tenure("extent", "reclaim", "--head", 1, check=False)
    assert (done.returncode, done.stdout) == (1, "Host 1 will lose all its blocks.\n")
    with pytest.raises(tenure.Fenced):
        min(claims, key=lambda claim: claim.blocks[0]).read(0, 1)


def test_a_hand_over_passes_blocks_and_contents_in_order(cluster):
    giver, receiver = cluster.connect(0), cluster.connect(1)
    claim = giver.claim(600)
    for index in (0, 299, 599):
        claim.write(index * BLOCK, b"%03d" % index)
    blocks = claim.blocks
    claim.give(head=1, tag="kv-42 <é>")
    with pytest.raises(tenure.NotOwner):
        giver.load(blocks[0] * BLOCK, 1)
    assert not claim.release()
    giver.close()

    received = receiver.accept("kv-42 <é>")
    assert received.blocks == blocks
    assert [received.read(index * BLOCK, 3) for index in (0, 299, 599)] == [b"000", b"299", b"599"]
    cluster.audit()


def test_each_hand_over_goes_to_exactly_one_of_many_acceptors(cluster):
    giver = cluster.connect(0)
    receivers = [cluster.connect(1) for _ in range(3)]
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        accepting = [pool.submit(receivers[index % 3].accept, "kv", timeout=60) for index in range(12)]
        given = []
        for _ in accepting:
            claim = giver.claim(5)
            given.append(claim.blocks)
            claim.give(1, "kv")
        assert sorted(future.result().blocks for future in accepting) == sorted(given)


def by_device(claims_blocks, device_blocks):
    """Keeps the order within each device. An accept passes over one that stands still for 50 ms, so it is
    `OffersOnTwoDevices` that always judges the order across them, on the simulated clock."""
    return sorted(claims_blocks, key=lambda blocks: blocks[0] // device_blocks)


@pytest.mark.parametrize("devices", [(0, 1, 0, 1), (1, 0, 0, 1)])
def test_hand_overs_on_several_devices_are_accepted_oldest_first(configure, devices):
    cluster = configure(hosts=2, devices=2, size="16MiB").start()
    giver = cluster.connect(0)
    claims = sorted((giver.claim(2, wait=True) for _ in devices), key=lambda claim: claim.blocks)
    on_device = [claims[:2], claims[2:]]
    given = []
    for device in devices:
        claim = on_device[device].pop()
        given.append(claim.blocks)
        claim.give(1, "kv")
        time.sleep(0.2)
    began = time.monotonic()
    taker = cluster.connect(1)
    taken = [taker.accept("kv").blocks for _ in devices]
    assert taken == given or time.monotonic() - began > 0.05
    assert by_device(taken, 4) == by_device(given, 4)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_an_accept_passes_over_a_silent_device_even_with_the_oldest_offer(configure, fault):
    cluster = configure(hosts=2, devices=2, size="16MiB").start()
    giver, taker = cluster.connect(0), cluster.connect(1)
    claims = sorted((giver.claim(wait=True) for _ in range(8)), key=lambda claim: claim.blocks)
    given = [claim.blocks for claim in claims]
    claims[0].give(1, "kv")
    taker.accept("kv")
    for claim in claims[1:]:
        claim.give(1, "kv")
        time.sleep(0.05)
    getattr(cluster.devices[0], fault)()
    assert [taker.accept("kv").blocks for _ in range(4)] == given[4:]
    if fault == "pause":
        cluster.devices[0].resume()


def test_hand_overs_are_whole_or_nothing_while_givers_and_receivers_are_killed(daemons):
    give = """
while True:
    claim = worker.claim(20)
    for index in (0, 19): claim.write(index * (2 << 20), repr(claim.blocks).encode().ljust(200))
    claim.give(1, "kv")
    worker.accept("ack", timeout=60).release()
"""
    accept = """
while True:
    with worker.accept("kv", timeout=60) as claim:
        expected = repr(claim.blocks).encode().ljust(200)
        assert len(claim.blocks) == 20 and claim.read(0, 200) == claim.read(19 * (2 << 20), 200) == expected
        worker.claim().give(0, "ack")
"""
    chance = random.Random(2)
    for _ in range(8):
        pair = [daemons.spawn_worker(0), daemons.spawn_worker(1)]
        pair[0].begin(give)
        pair[1].begin(accept)
        time.sleep(0.1 + chance.random() / 10)
        chance.shuffle(pair)
        for worker in pair:
            worker.kill()
            with pytest.raises(EOFError):  # rather than a failure of its own
                worker.finish()
    drains = {"ack": daemons.connect(0), "kv": daemons.connect(1)}

    def is_drained():
        for tag, worker in drains.items():
            with contextlib.suppress(tenure.Unavailable):
                while True:
                    worker.accept(tag, timeout=0.5).release()
        status = daemons.status()
        return status["free"] == status["total"]

    wait_until(is_drained)
    settles_at(daemons, 0)
    daemons.audit()


def aged_pool(configure):
    """85% full, with blocks of both hosts in every segment."""
    cluster = configure(size="32GiB").up()
    workers = [cluster.connect(head) for head in (0, 1)]
    claims = {}
    everything = workers[0].claim(32 * 512)
    everything.release_blocks(range(1, 32 * 512, 2))
    claims[workers[0]], claims[workers[1]] = everything, workers[1].claim(16 * 512)
    chance = random.Random(3)
    for claim in claims.values():
        claim.release_blocks([block for block in claim.blocks if chance.random() < 0.15])
    return cluster, claims


def try_extent(worker):
    try:
        return worker.claim(512, contiguous=True)
    except tenure.Refused as refusal:
        assert refusal.reason == "fragmented"
        return None


def test_workers_that_comply_make_room_for_an_extent(configure):
    cluster, claims = aged_pool(configure)
    complying = [comply(worker, claim, times=1) for worker, claim in claims.items()]
    claimer = cluster.connect(0)
    assert try_extent(claimer) is None
    for thread in complying:
        thread.join()
    assert len(claimer.claim(512, contiguous=True).blocks) == 512


def test_a_worker_that_does_not_listen_loses_nothing_to_defragmentation(configure):
    cluster, claims = aged_pool(configure)
    held = [cluster.host(head)["blocks"] for head in (0, 1)]
    _listening = next(iter(claims)).release_requests()
    with pytest.raises((tenure.Refused, tenure.Unavailable)):
        cluster.connect(0).claim(512, contiguous=True, wait=True, timeout=3)
    assert [cluster.host(head)["blocks"] for head in (0, 1)] == held


def test_workers_that_ignore_defragmentation_lose_nothing(configure):
    cluster, claims = aged_pool(configure)
    owned = cluster.status()["owned"]
    queues = [worker.release_requests() for worker in claims]
    claimer = cluster.connect(0)
    assert try_extent(claimer) is None
    assert all(heard.get(timeout=30).to_defragment for heard in queues)
    assert try_extent(claimer) is None
    assert cluster.status()["owned"] == owned


def poll_for(worker, tag, dice, **options):
    """Accepts with timeouts that end at every step of taking an offer."""
    for timeout in sorted(10 ** dice.uniform(-5, -3) for _ in range(8)):
        with contextlib.suppress(tenure.Unavailable):
            return worker.accept(tag, timeout, **options)
    return worker.accept(tag, **options)


@pytest.mark.parametrize("devices", [1, 2])
def test_accepts_that_time_out_lose_no_hand_over_and_keep_the_order(configure, transport, devices):
    cluster = configure(transport=transport, devices=devices).start()
    givers, receiver = [cluster.connect(0), cluster.connect(0)], cluster.connect(1)
    dice = random.Random(1)
    for _ in range(100):
        given, taken = {}, {}
        for giver in givers:
            claim = giver.claim(blocks=3)
            given[tuple(claim.blocks)] = text = dice.randbytes(8)
            claim.write(BLOCK, text)
            claim.give(1, "kv")
        for _ in givers:
            with poll_for(receiver, "kv", dice) as claim:
                taken[tuple(claim.blocks)] = claim.read(BLOCK, 8)
        assert taken == given
        assert by_device(taken, 2048 // devices) == by_device(given, 2048 // devices)
    wait_until(lambda: cluster.status()["free"] == 2048)
    cluster.audit()


def test_accepts_that_time_out_lose_no_extent(cluster):
    fabric, receiver = tenure.Fabric(cluster.dir), cluster.connect(1)
    dice = random.Random(1)
    claims, expected = (
        [],
        [],
    )  # all are kept: a narrow generation would soon make a reused block seem still held
    for number in range(100):
        fabric.add(1, "weights", 3, id=f"add-{number:02}")
        claims.append(poll_for(receiver, "weights", dice))
        assert claims[-1].read(0, 8) == bytes(8)
        expected.append((f"add-{number:02}", True, 3))
        wait_until(lambda: sorted((e.id, e.accepted, e.blocks) for e in fabric.list().extents) == expected)
    assert all(claim.release() for claim in claims)
    assert fabric.list().extents == []


@pytest.mark.release_only
def test_a_released_extent_stays_off_the_list_while_its_worker_reuses_the_blocks(cluster):
    fabric, receiver = tenure.Fabric(cluster.dir), cluster.connect(1)
    dice = random.Random(1)
    for number in range(100):
        fabric.add(1, "weights", 3, id=f"add-{number}")
        with poll_for(receiver, "weights", dice):
            held = [(f"add-{number}", True, 3)]
            wait_until(
                lambda held=held: [(e.id, e.accepted, e.blocks) for e in fabric.list().extents] == held
            )


@pytest.mark.skipif(BUILD.name != "build-narrow", reason="a generation wraps only in the narrow build")
@pytest.mark.parametrize("kept", [0, 3])
@pytest.mark.parametrize("age", range(4))
def test_released_blocks_stay_off_the_list_when_their_generations_wrap(configure, kept, age):
    cluster = configure(size="16MiB").start()
    fabric, worker = tenure.Fabric(cluster.dir), cluster.connect(1)
    for _ in range(age):
        worker.claim(8, wait=True).release()
    added = fabric.add(1, "weights", 8, id="once", lifetime=600)
    extent = worker.accept("weights")
    extent.release_blocks(extent.blocks[kept:])
    for _ in range(9):
        with worker.claim(8 - kept, wait=True):
            assert sum(listed.blocks for listed in fabric.list().extents) == kept
    assert fabric.add(1, "weights", 8, id="once").ranges == added.ranges


def test_an_extent_that_is_put_back_is_blank_whatever_its_worker_stored_meanwhile(cluster):
    fabric, receiver = tenure.Fabric(cluster.dir), cluster.connect(1)
    dice = random.Random(1)

    def scribble(address, over):
        while not over.is_set():
            with contextlib.suppress(tenure.NotOwner):
                receiver.store(address, b"stray")

    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        for _ in range(100):
            [blocks] = fabric.add(1, "t", 1500 if dice.random() < 0.1 else 3, contiguous=True).ranges
            over = threading.Event()
            scribbling = thread.submit(scribble, blocks[-1] * BLOCK, over)
            try:
                claim = receiver.accept("t", 10 ** dice.uniform(-4.5, -3))
            except tenure.Unavailable:
                time.sleep(0.005)
                claim = None
            over.set()
            scribbling.result()
            if not claim:
                claim = receiver.accept("t")
                assert claim.read(claim.size - BLOCK, 5) == bytes(5)
            assert claim.blocks == list(blocks)
            assert claim.release()
    cluster.audit()


def test_an_offer_is_put_back_into_an_inbox_that_is_full(cluster):
    giver, receiver = cluster.connect(0), cluster.connect(1)
    for _ in range(247):
        giver.claim().give(1, "other", lifetime=600)
    dice = random.Random(1)
    for _ in range(50):
        wait_until(lambda: len(listed(cluster)["extents"]) == 247)
        giver.claim().give(1, "kv")
        with pytest.raises(tenure.Refused, match="has 248 offers"):
            giver.claim().give(1, "kv")
        assert poll_for(receiver, "kv", dice).release()


@contextlib.contextmanager
def polling(worker, tag, seed):
    """Keeps accepting, with timeouts shorter than that takes. Yields the claims that it gets."""
    dice, over, claims = random.Random(seed), threading.Event(), []

    def poll():
        while not over.is_set():
            with contextlib.suppress(tenure.Unavailable):
                claims.append(worker.accept(tag, 10 ** dice.uniform(-4.5, -3.8)))

    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        poller = thread.submit(poll)
        try:
            yield claims
        finally:
            over.set()
    poller.result()


def test_an_add_that_is_repeated_while_its_offer_is_taken_is_the_same(cluster):
    fabric, receiver = tenure.Fabric(cluster.dir), cluster.connect(1)
    for number in range(60):
        first = fabric.add(1, "t", 300, id=str(number))
        with polling(receiver, "t", number) as claims:
            for _ in range(20):
                assert fabric.add(1, "t", 300, id=str(number)).ranges == first.ranges
        [claim] = claims or [receiver.accept("t")]
        assert claim.release()


def test_a_release_by_tag_catches_an_offer_that_is_being_taken(cluster):
    fabric, receiver = tenure.Fabric(cluster.dir), cluster.connect(1)
    requests = receiver.release_requests()
    for number in range(20):
        tag = f"tag-{number}"
        fabric.add(1, tag, 300)
        with polling(receiver, tag, number) as claims:
            time.sleep(0.002)
            fabric.release(1, tag=tag)
        for claim in claims:
            assert requests.get().claims == [claim.id]
            claim.release()
        wait_until(lambda: fabric.list().extents == [])


def test_a_partial_release_does_not_wait_for_later_reads(cluster):
    claim = cluster.connect(0).claim(blocks=9)
    over = threading.Event()

    def read():
        buffer = bytearray(8 * BLOCK)
        while not over.is_set():
            claim.read_into(0, buffer)

    with concurrent.futures.ThreadPoolExecutor(8) as readers:
        reading = [readers.submit(read) for _ in range(8)]
        try:
            time.sleep(0.3)
            assert claim.release_blocks(claim.blocks[8:]) == 1
        finally:
            over.set()
    assert [each.result() for each in reading] == [None] * 8


def test_an_add_blames_the_device_that_is_down_and_not_a_removed_one(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("device", "remove", 0)
    cluster.devices[1].kill()
    done = cluster.tenure("extent", "add", "--head", 0, "--tag", "t", "--size", "2MiB", check=False)
    assert done.returncode == 1 and "device 1" in done.stderr
