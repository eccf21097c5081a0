"""Extents, hand-over, release requests and quotas, under load, while managers and devices are killed."""

import concurrent.futures
import contextlib
import itertools
import random
import subprocess
import threading
import time

import pytest

import tenure
from faults import Load, settles_at, when_granted
from harness import BLOCK, TENURE, native_env, wait_until

PATIENT = 60


@pytest.fixture(params=[6, pytest.param(100, marks=pytest.mark.long)])
def turmoil(request, configure, transport):
    """Runs step(cluster, turn) over and over, and kills a daemon that many times meanwhile."""
    cluster = configure(transport=transport, hosts=3, devices=2, size="16GiB", managers=2).start()
    load = Load(cluster, 2)
    stop = threading.Event()

    def kill_daemons():
        chance = random.Random(1)
        try:
            for daemon in itertools.islice(
                itertools.cycle(cluster.devices + cluster.managers), request.param
            ):
                time.sleep(chance.random() / 3)
                daemon.restart()
                wait_until(lambda: cluster.tenure("status", check=False).stdout)
        finally:
            stop.set()

    def repeat(step):
        for turn in itertools.count():
            step(turn)
            if stop.is_set():
                return

    def run(step):
        # The daemons die with the thread that started them, so it is the steps that get a new one.
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            steps = pool.submit(repeat, step)
            kill_daemons()
            steps.result()
        load.finish_unharmed()
        assert [host["incarnations"] for host in cluster.status()["hosts"]] == [[1, 1]] * 3

    return cluster, run


def insist(call, *arguments, **options):
    """An operator's call fails while a device that it needs is down."""

    def attempt():
        with contextlib.suppress(tenure.Unavailable):
            return [call(*arguments, **options)]

    return wait_until(attempt, PATIENT)[0]


def test_a_hand_over_that_was_acknowledged_arrives_whole(turmoil):
    cluster, run = turmoil
    giver, receiver = cluster.connect(0), cluster.connect(1)

    def step(turn):
        claim = giver.claim(40, timeout=PATIENT)
        blocks, stamp = claim.blocks, b"%8d" % turn
        claim.write(39 * BLOCK, stamp, timeout=PATIENT)
        claim.give(1, f"turn {turn}", timeout=PATIENT)
        with receiver.accept(f"turn {turn}", timeout=PATIENT) as received:
            assert (received.blocks, received.read(39 * BLOCK, 8, timeout=PATIENT)) == (blocks, stamp)

    run(step)


def test_an_extent_is_offered_once_and_asked_back(turmoil):
    cluster, run = turmoil
    fabric, worker = tenure.Fabric(cluster.dir), cluster.connect(0)
    requests = worker.release_requests()

    def step(turn):
        tag = f"turn {turn}"
        extent = insist(fabric.add, 0, tag, 64, contiguous=turn % 2 == 0, id=tag)
        claim = worker.accept(tag, timeout=PATIENT)
        assert claim.blocks == [block for blocks in extent.ranges for block in blocks]
        assert claim.read(0, 8, timeout=PATIENT) == bytes(8)
        claim.write(0, b"used", timeout=PATIENT)
        insist(fabric.release, 0, tag=tag, lifetime=PATIENT)
        request = wait_until(lambda: (heard := requests.get(PATIENT)).tag == tag and heard)
        assert claim.release_blocks(request.blocks, timeout=PATIENT) == 64
        claim.release()
        time.sleep(0.05)

    run(step)


def test_a_quota_is_never_passed_and_never_shrinks(turmoil):
    cluster, run = turmoil
    cluster.tenure("quota", 0, "400MiB")
    workers = [cluster.connect(0), cluster.connect(0)]

    def step(_):
        claims = [when_granted(workers[index % 2].claim, 10) for index in range(20)]
        for worker in workers:
            with pytest.raises(tenure.Refused) as refused:
                worker.claim(timeout=PATIENT)
            assert refused.value.reason == "quota"
        assert all(claim.release(timeout=PATIENT) for claim in claims)

    run(step)


def test_clearing_up_after_a_killed_add_spares_a_later_offer_of_the_same_blocks(tapped):
    cluster, tap = tapped()
    trap = tap.trap("manager", "cas", least=2000)  # its record is written, and its blocks are still free
    argv = [TENURE, "extent", "add", "--dir", cluster.dir, "--head=0", "--tag=killed", "--range=0-511"]
    with subprocess.Popen(argv, env=native_env()) as killed:
        trap.wait()
        killed.kill()
    tenure.Fabric(cluster.dir).add(0, "later", ranges=[range(512)])
    time.sleep(4)  # a janitor ends the first record after 3 s
    assert cluster.connect(0).accept("later").blocks == list(range(512))
    trap.let_go()
    settles_at(cluster, 0)
    cluster.audit()
