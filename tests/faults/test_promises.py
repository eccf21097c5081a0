"""Promises 1 to 7, one plain story each. tests/history checks them all under load and faults."""

import concurrent.futures
import time

import pytest

import tenure
from faults import claim_until_refused
from harness import BLOCK, wait_until

POOL = 2048


def test_1_only_the_owner_reaches_a_block_and_every_other_try_is_logged(cluster):
    owner, other = cluster.connect(0), cluster.connect(1)
    claim = owner.claim()
    claim.write(0, b"mine")
    address = claim.blocks[0] * BLOCK

    with pytest.raises(tenure.NotOwner):
        other.store(address, b"evil")
    with pytest.raises(tenure.NotOwner):
        other.load(address, 4)
    with pytest.raises(tenure.NotOwner):  # it starts in the owner's block and ends in the next
        owner.store(address + BLOCK - 2, b"over")

    assert (claim.read(0, 4), claim.read(BLOCK - 2, 2)) == (b"mine", b"\0\0")
    rejected = [(r["head"], r["incarnation"], r["op"]) for r in cluster.log("--rejected")]
    assert rejected == [(1, 1, "store"), (1, 1, "load"), (0, 1, "store")]


def grab(worker):
    return [claim for size in (7, 1) for claim in claim_until_refused(worker, size)[0]]


def scramble(cluster):
    """Returns one of the workers, and the claims of all."""
    workers = [cluster.connect(index % 2) for index in range(6)]
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        return workers[0], [claim for grabbed in pool.map(grab, workers * 2) for claim in grabbed]


def test_2_with_no_shares_one_last_try_gets_all_that_a_scramble_has_left(daemons):
    daemons.managers[0].kill()
    worker, claims = scramble(daemons)
    assert sorted(block for claim in claims + grab(worker) for block in claim.blocks) == list(range(POOL))


def test_2_under_pressure_claims_are_refused_and_never_granted_twice(cluster):
    worker, claims = scramble(cluster)

    def has_all():
        """The last blocks may be refused for a moment after the rivals have stopped."""
        claims.extend(grab(worker))
        return sum(len(claim.blocks) for claim in claims) >= POOL

    wait_until(has_all, timeout=10)  # promise 9

    assert sorted(block for claim in claims for block in claim.blocks) == list(range(POOL))
    cluster.audit()


def test_3_a_repeated_or_stale_release_changes_nothing(cluster):
    first, second = cluster.connect(0), cluster.connect(1)
    released, stale = first.claim(POOL // 2), first.claim(POOL // 2)
    assert released.release()
    cluster.tenure("fence", 0)
    wait_until(lambda: cluster.status()["free"] == POOL)
    everything = second.claim(POOL)

    assert not released.release()
    assert not stale.release()
    assert cluster.host(1)["blocks"] == POOL
    everything.write(0, b"still held")


def test_4_a_paused_host_is_fenced_its_blocks_are_reissued_and_its_late_write_fails(daemons):
    sleeper = daemons.spawn_worker(0)
    old = sleeper.claim(POOL)
    sleeper.pause()
    daemons.agents[0].pause()
    wait_until(lambda: daemons.host(0)["state"] == "fenced")
    wait_until(lambda: daemons.status()["free"] == POOL, timeout=10)
    new = daemons.connect(1).claim(POOL)
    new.write(0, b"new")

    sleeper.resume()
    with pytest.raises(tenure.Fenced) as fenced:
        old.write(0, b"old")
    assert fenced.value.cause == "silence"
    assert [(r["head"], r["op"], r["result"]) for r in daemons.log("--rejected")] == [(0, "store", "fenced")]

    new.release()
    daemons.agents[0].resume()
    assert len(sleeper.claim(4).blocks) == 4
    assert sleeper.incarnation == 2
    daemons.audit()


def test_5_nothing_leaks_through_timeouts_drops_and_a_device_restart(daemons):
    worker = daemons.connect(0)
    kept, dropped, late = worker.claim(3), worker.claim(5), worker.claim(7)
    daemons.devices[0].pause()
    del dropped
    for call in (lambda: worker.claim(11, timeout=0.1), lambda: late.release(timeout=0.1)):
        with pytest.raises(tenure.Unavailable):
            call()
    daemons.devices[0].restart()

    kept.write(0, b"x")
    wait_until(lambda: daemons.status()["owned"] == 3)
    time.sleep(0.5)
    assert (daemons.status()["owned"], daemons.status()["free"]) == (3, POOL - 3)


@pytest.mark.parametrize("next_head", [0, 1])
def test_6_a_claimed_block_reads_as_zeros(configure, transport, next_head):
    cluster = configure(size="8MiB", transport=transport).up()
    with cluster.connect(0).claim(4) as claim:
        claim.write(0, b"\xff" * (4 * BLOCK))

    claim = cluster.connect(next_head).claim(4)
    claim.write(BLOCK + 5, b"x")
    assert claim.read(0, 4 * BLOCK) == bytes(BLOCK + 5) + b"x" + bytes(3 * BLOCK - 6)


def test_7_a_dead_workers_blocks_come_back_and_its_neighbour_keeps_its_own(cluster):
    doomed, neighbour = cluster.spawn_worker(0), cluster.connect(0)
    doomed.claim(1000)
    kept = neighbour.claim(2)
    kept.write(0, b"kept")
    doomed.kill()

    wait_until(lambda: cluster.status()["owned"] == 2)
    assert cluster.host(0)["incarnation"] == 1
    assert kept.read(0, 4) == b"kept"
