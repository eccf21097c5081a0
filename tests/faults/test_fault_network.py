"""Requests and replies that are lost, late or half sent, over TCP."""

import time

import pytest

import tenure
from faults import STALLS, Load, is_swept, paused, settles_at, when_granted
from harness import wait_until

POOL = 2048
BIG = 2000  # bytes: more than any request of the background load
STEPS = {"unsent": 0, "half-sent": 0.5, "unanswered": 1}
each_step = pytest.mark.parametrize("sent", STEPS.values(), ids=STEPS)


@each_step
def test_a_claim_and_a_release_survive_a_reset(tapped, sent):
    cluster, tap = tapped()
    load = Load(cluster, 1)
    worker = cluster.spawn_worker(0)
    for code, held in (("claim = worker.claim(500)", 500), ("assert claim.release()", 0)):
        trap = tap.trap("worker", "cas", head=0, sent=sent, least=BIG)
        worker.begin(code)
        trap.wait()
        if sent == 1:
            wait_until(lambda before=500 - held: cluster.host(0)["blocks"] != before)
        trap.link.reset()
        worker.finish()
        trap.let_go()  # the first sending arrives after the second was answered
        wait_until(lambda held=held: cluster.host(0)["blocks"] == held)
    load.finish_unharmed()


@each_step
def test_a_stray_store_cannot_undo_a_later_one(tapped, sent):
    cluster, tap = tapped()
    worker = cluster.spawn_worker(0)
    trap = tap.trap("worker", "store", head=0, sent=sent, least=BIG)
    worker.begin("claim = worker.claim(); claim.write(0, b'1' * 4096); claim.write(0, b'2' * 4096)")
    trap.wait()
    trap.link.reset()
    worker.finish()
    trap.let_go()
    assert worker.execute("result = claim.read(0, 4096)") == b"2" * 4096
    cluster.audit()


@pytest.mark.parametrize("stall", STALLS)
def test_a_paused_hosts_half_sent_store_claim_and_release_change_nothing(tapped, stall):
    cluster, tap = tapped()
    calls = [
        ("store", "claim.write(0, b'\\xee' * 200_000, timeout=100)"),
        ("cas", "result = claim.release(timeout=100)"),
        ("cas", "result = worker.claim(300, timeout=1).release()"),
    ]
    workers, traps, written = [], [], None
    for op, code in calls:
        workers.append(cluster.spawn_worker(0))
        blocks = workers[-1].execute("claim = worker.claim(300); result = claim.blocks")
        written = blocks[0] if written is None else written
        traps.append(tap.trap("worker", op, head=0, sent=0.5, least=BIG))
        workers[-1].begin(code)
        traps[-1].wait()
        workers[-1].pause()
    began = time.monotonic()
    with paused(cluster.agents[0]):
        heir = cluster.connect(1)
        everything = when_granted(heir.claim, POOL)
        time.sleep(max(0, began + stall - time.monotonic()))
        for trap in traps:
            trap.let_go()
    for worker in workers:
        worker.resume()

    with pytest.raises(tenure.Fenced):
        workers[0].finish()
    assert workers[1].finish() is False
    with pytest.raises((tenure.Unavailable, tenure.Refused)):
        workers[2].finish()
    assert heir.load(written * tenure.BLOCK_SIZE, 200_000) == bytes(200_000)
    assert cluster.host(1)["blocks"] == len(everything.blocks)
    assert {(r["op"], r["result"]) for r in cluster.log("--rejected")} >= {
        ("store", "fenced"),
        ("cas", "fenced"),
    }
    cluster.audit()


@pytest.mark.parametrize("hosts", [3, pytest.param(20, marks=pytest.mark.long)])
def test_releases_from_before_a_reboot_arrive_after_their_blocks_have_new_owners(tapped, hosts):
    cluster, tap = tapped(hosts=hosts, size=f"{hosts}GiB", managers=2)
    traps = []
    for head in range(hosts):
        worker = cluster.spawn_worker(head)
        worker.execute("claim = worker.claim(512)")
        traps.append(tap.trap("worker", "cas", head=head, least=BIG))
        worker.begin("claim.release()")
        traps[-1].wait()
    for head in range(hosts):
        cluster.reboot(head)
    # The same heads and slots as before, so only the incarnation and the generation differ.
    claims = [when_granted(cluster.connect(head).claim, 512) for head in range(hosts)]
    for trap in traps:
        trap.let_go()
    wait_until(lambda: len({r["head"] for r in cluster.log("--rejected") if r["op"] == "cas"}) == hosts)
    settles_at(cluster, 512 * hosts)
    assert all(claim.release() for claim in claims)
    cluster.audit()


@pytest.mark.parametrize("when", ["together", "after-new-owners"])
def test_a_release_a_sweep_and_a_clearing_race_through_a_second_reboot(tapped, when):
    cluster, tap = tapped(size="32GiB")
    worker = cluster.spawn_worker(0)
    worker.execute("claim = worker.claim(16_384, timeout=60)")
    # A request that is held for a second is sent again, and would free the blocks too soon.
    kinds = [("worker", "cas", BIG), ("manager", "sweep", 0), ("agent", "sweep", 0)]
    traps, *_for_repeats = ([tap.trap(role, op, least=least) for role, op, least in kinds] for _ in range(30))
    worker.begin("claim.release()")
    traps[0].wait()
    cluster.reboot(0)
    for trap in traps:
        trap.wait()
    assert cluster.status()["awaiting_sweep"] > 0
    for trap in tap.traps:
        trap.skip = -1  # so that it catches nothing more
    cluster.reboot(0)
    if when == "together":
        for trap in traps:
            trap.freed.set()
    claim = when_granted(cluster.connect(0).claim, 16_384)
    for trap in traps:
        trap.let_go()
    settles_at(cluster, 16_384)
    assert claim.release()
    cluster.audit()


@each_step
def test_an_attach_survives_a_reset(tapped, sent):
    cluster, tap = tapped()
    trap = tap.trap("agent", "attach", head=0, sent=sent)
    cluster.reboot(0)
    trap.wait()
    if sent == 1:
        wait_until(lambda: cluster.host(0)["incarnation"] == 2)
    trap.link.reset()
    load = Load(cluster, 0)
    trap.let_go()
    assert load.finish()["Fenced"] == 0
    assert cluster.host(0)["incarnation"] == 2


@pytest.mark.parametrize("role", ["worker", "agent", "manager"])
def test_resets_slow_links_and_short_one_way_cuts_cost_only_time(tapped, role):
    cluster, tap = tapped()
    load = Load(cluster, 0, 1)
    for kind in ("no requests", "no replies", "slow"):
        with tap.condition(kind, role):
            time.sleep(0.6)
            tap.reset(role)
            time.sleep(0.2)
        time.sleep(0.3)
        load.goes_on()
    for _ in range(20):
        tap.reset(role)
        time.sleep(0.03)
    load.finish_unharmed()


@pytest.mark.parametrize("kind", ["no requests", "no replies"])
@pytest.mark.parametrize("role", ["worker", "manager"])
def test_a_long_one_way_cut_of_workers_or_managers_fences_nobody(tapped, role, kind):
    cluster, tap = tapped()
    load = Load(cluster, 0, 1)
    with tap.condition(kind, role):
        time.sleep(4)
    load.finish_unharmed()


@pytest.mark.parametrize("kind", ["no requests", "no replies"])
def test_an_agent_that_is_cut_off_one_way_is_fenced_and_rejoins(tapped, kind):
    cluster, tap = tapped()
    load = Load(cluster, 0, 1)
    with tap.condition(kind, "agent", head=0):
        wait_until(lambda: is_swept(cluster, 0))
    assert load.finish()["Fenced"] > 0
    assert [cluster.host(head)["incarnation"] for head in (0, 1)] == [2, 1]
