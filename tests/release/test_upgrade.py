"""Promise 10 across releases: a running pool of the previous release is upgraded a daemon at a time."""

import random
import signal

import pytest

import tenure
from clocks import WallClock
from faults import dead, paused
from harness import BLOCK, TENURE, is_kept, kept_claim, run, wait_until, watch
from releases import PREVIOUS, V0_4, V0_5, V0_5_1, build, programs_of
from supervised import end_supervisor

pytestmark = pytest.mark.release_only

# Whole blocks, an unaligned write across blocks, a few bytes, and nothing at all.
WRITES = [(0, 2 * BLOCK), (BLOCK - 1000, 70_001), (4097, 5), (0, 0)]


def start_upgraded(daemon):
    daemon.argv[0] = TENURE
    daemon.start()


def lacks(later, log, clock):
    assert log
    later, log = clock.comparable(later, log)
    return [record for record in log if not any(record.items() <= each.items() for each in later)]


def write_claims(worker):
    """Returns each claim with all that it should hold."""
    written = []
    for offset, size in WRITES:
        claim, expected = worker.claim(2), bytearray(2 * BLOCK)
        expected[offset : offset + size] = random.Random(size).randbytes(size)
        claim.write(offset, bytes(expected[offset : offset + size]))
        written.append((claim, bytes(expected)))
    return written


def claim_all(worker):
    claims = []
    with pytest.raises(tenure.Refused) as refusal:
        while True:
            claims.append(worker.claim(1))
    return claims, refusal.value.reason


@pytest.mark.timeout(1800)  # the first to run may have to build the previous release
@pytest.mark.parametrize("order", ["devices before agents", "agents before devices"])
def test_an_upgrade_loses_nothing(configure, transport, order):
    previous, clock = build(PREVIOUS), WallClock()
    with programs_of(previous):
        cluster = configure(hosts=3, devices=2, managers=2, transport=transport).start()
        cluster.tenure("quota", 2, "64MiB")
        holder, busy, receiver, limited = (cluster.spawn_worker(head) for head in (0, 0, 1, 2))
        written = write_claims(holder)
        limited.claim(10)
        gift = holder.claim(1)
        gift.write(7, b"in transit")
        gift.give(head=1, tag="before")
        log = cluster.log("--head", 2)
    assert holder.execute("result = tenure.__file__").startswith(str(previous))
    incarnations = [host["incarnations"] for host in cluster.status()["hosts"]]
    busy.execute("import churn; load = churn.Churn(worker)")

    rest = [[daemon] for daemon in cluster.devices + cluster.agents]
    for together in [cluster.managers, *(rest if order == "devices before agents" else reversed(rest))]:
        assert [daemon.stop() for daemon in together] == [0] * len(together)
        for daemon in together:
            start_upgraded(daemon)
        goal = busy.execute("result = load.claims()") + 20
        wait_until(lambda goal=goal: busy.execute("result = load.claims()") >= goal)
        assert all(claim.read(0, 2 * BLOCK) == expected for claim, expected in written)
    cluster.wait_attached()

    assert receiver.accept("before", timeout=10).read(7, 10) == b"in transit"
    assert [host["incarnations"] for host in cluster.status()["hosts"]] == incarnations
    assert busy.execute("result = load.counts['Fenced']") == 0

    # The old library and the new one work together, under the old quota.
    newcomer = cluster.connect(2)
    claims, reason = claim_all(newcomer)
    assert (len(claims), reason) == (22, "quota")
    claims[0].write(0, b"from new to old")
    claims[0].give(head=1, tag="after")
    received = receiver.accept("after", timeout=10)
    assert received.read(0, 15) == b"from new to old"
    received.give(head=2, tag="back")
    back = newcomer.accept("back", timeout=10)
    assert back.read(0, 15) == b"from new to old"

    held = len(busy.execute("result = load.finish()")) + 2 * len(WRITES) + 1 + 32
    wait_until(lambda: cluster.status()["owned"] == held)
    assert lacks(cluster.log("--head", 2), log, clock) == []
    cluster.audit()
    cluster.tenure("health")
    assert all(claim.read(0, 2 * BLOCK) == expected for claim, expected in written)


@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.parametrize("old", ["devices", "agents"])
def test_either_release_sweeps_the_others_device_over_an_encrypted_link(configure, old):
    cluster = configure(size="16GiB", transport="tcp")
    config = cluster.dir / "cluster.toml"
    config.write_text("encrypt_loopback = true\n" + config.read_text())
    for daemon in getattr(cluster, old):
        daemon.argv[0] = build(PREVIOUS) / "bin" / "tenure"
    cluster.start()
    workers = [cluster.spawn_worker(head) for head in (0, 0, 1)]
    claims = [worker.claim(2000) for worker in workers]
    workers[1].kill()
    wait_until(lambda: cluster.status()["owned"] == 4000, what="a dead worker's blocks are free")
    cluster.agents[1].kill()
    wait_until(lambda: cluster.status()["owned"] == 2000, what="a dead host's blocks are free")
    assert claims[0].release()
    cluster.audit()


@pytest.mark.timeout(1800)  # it may have to build that release
def test_blocks_are_swept_on_a_device_that_was_not_upgraded(configure):
    old = build(PREVIOUS)
    cluster = configure(size="64MiB")
    cluster.devices[0].argv[0] = old / "bin" / "tenure"
    cluster.start()
    workers = [cluster.spawn_worker(head) for head in (0, 0, 1)]
    claims = [worker.claim(blocks) for worker, blocks in zip(workers, (3, 5, 7), strict=True)]
    claims[0].write(0, b"kept")
    workers[1].kill()
    wait_until(lambda: cluster.status()["free"] == 32 - 3 - 7, what="a dead worker's blocks are free")
    cluster.agents[1].kill()
    wait_until(lambda: cluster.status()["free"] == 32 - 3, what="a dead host's blocks are free")
    assert claims[0].read(0, 4) == b"kept"


@pytest.mark.timeout(1800)  # it may have to build that release
def test_a_release_by_tag_waits_for_a_late_holder_of_the_previous_release_and_for_no_other(configure):
    cluster = configure().start()
    with programs_of(build(PREVIOUS)):
        late, bystander = cluster.spawn_worker(1), cluster.spawn_worker(1)
    fabric = tenure.Fabric(cluster.dir)
    cluster.connect(0).claim(4).give(1, "kv")
    late.execute("claim, other = worker.accept('kv'), worker.claim(2)")
    fabric.add(1, "kv", 1)
    bystander.execute("other = worker.claim(3); worker.accept('kv').release()")
    with paused(late):
        assert fabric.release(1, tag="kv", wait=0.2) == 4 + 2
    wait_until(lambda: [each.outstanding for each in fabric.list().releases] == [4])
    late.execute("claim.release()")
    wait_until(lambda: not fabric.list().releases)
    fabric.add(1, "weights", 1)
    with paused(bystander):
        assert fabric.release(1, tag="weights", wait=30) == 0


@pytest.mark.timeout(1800)  # it may have to build that release
def test_a_hand_over_that_the_previous_release_had_no_room_to_list_stays_outstanding(configure):
    cluster = configure().start()
    with programs_of(build(PREVIOUS)):
        holder = cluster.spawn_worker(1)
    giver, fabric = cluster.connect(0), tenure.Fabric(cluster.dir)
    giver.claim(4).give(1, "kv")
    holder.execute("claim = worker.accept('kv')")
    for other in cluster.connect(1).claim_many([1] * 256):  # no other host can fill it
        other.give(1, "other")
    assert fabric.release(1, tag="kv") == 4
    holder.execute("claim.release()")
    wait_until(lambda: not fabric.list().releases)


# Building a release takes minutes. The short tests open its samples in docs/formats.
@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    "release",
    [
        PREVIOUS,
        V0_5_1,
        V0_4,
        *(pytest.param(old, marks=pytest.mark.long) for old in (V0_5, "ce9eb04", "6871616", "a4be0d3")),
    ],
)
def test_what_a_release_stored_opens(configure, release, tmp_path):
    """Its cluster.toml, keys, memory, log and policy, with no daemon or worker of its own left running."""
    clock = WallClock()
    with programs_of(build(release)):
        cluster = configure(hosts=3, devices=2, transport="tcp").start()
        cluster.tenure("silence", "1h")
        cluster.tenure("quota", 1, "64MiB")
        cluster.tenure("ban", 2)
        draining = release != "a4be0d3"
        if draining:
            cluster.tenure("device", "drain", 1)
        holder = cluster.spawn_worker(0)
        write_claims(holder)
        log = cluster.log("--head", 0)
    holder.pause()
    for daemon in cluster.agents + cluster.managers + cluster.devices:
        daemon.kill()

    def has_the_policy():
        status = wait_until(lambda: cluster.tenure("status", check=False).stdout and cluster.status())
        states = [status["hosts"][2]["state"], status["devices"][1]["state"]]
        wanted = ["banned", "draining" if draining else "serving"]
        return (status["silence_s"], status["hosts"][1]["quota"], states) == (3600, 32, wanted)

    # The devices' memory alone.
    manager = cluster.managers[0]
    manager.disk.rename(tmp_path / "disk")
    for daemon in (*cluster.devices, manager):
        start_upgraded(daemon)
    wait_until(has_the_policy)
    assert cluster.host(0)["blocks"] == 2 * len(WRITES)
    assert lacks(cluster.log("--head", 0), log, clock) == []
    cluster.audit()

    # The manager's disk alone.
    manager.kill()
    manager.wipe_disk()
    (tmp_path / "disk").rename(manager.disk)
    for device in cluster.devices:
        device.kill()
        device.wipe_memory()
        device.start()
    manager.start()
    wait_until(has_the_policy)


@pytest.mark.timeout(1800)
def test_a_pool_under_up_keeps_its_claims_through_the_changelogs_step(configure):
    with programs_of(build(PREVIOUS)):
        cluster = configure().up()
    claim = kept_claim(cluster.connect(0))
    for number in (signal.SIGKILL, signal.SIGTERM):
        end_supervisor(cluster, number)
        cluster.up()
        assert is_kept(claim)


@pytest.mark.timeout(1800)
def test_an_upgrade_spares_a_replaced_host_and_so_does_an_attempt_to_go_back(configure):
    with programs_of(build(V0_4)):
        cluster = configure().start()
        device, old_program = cluster.devices[0], cluster.devices[0].argv[0]
        cluster.tenure("silence", "--suspend", "1h")
        cluster.tenure("host", "replace", 0)
    cluster.reboot(0)
    with programs_of(build(V0_5_1)):
        claim = kept_claim(cluster.spawn_worker(0, timeout=60))
    for daemon in (cluster.managers[0], device, *cluster.agents):
        daemon.stop()
        start_upgraded(daemon)
    assert is_kept(claim)
    device.stop()
    assert "layout" in run(old_program, *device.argv[1:], check=False).stderr
    device.start()
    assert not watch(lambda: not is_kept(claim), 2)


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("managers", [1, 2, 3])
@pytest.mark.parametrize(
    ("release", "order"),
    [
        (PREVIOUS, "managers devices agents"),
        (PREVIOUS, "devices managers agents"),
        (V0_4, "managers+devices+agents"),
        (V0_4, "devices+managers+agents"),
    ],
)
def test_bans_and_claims_outlive_an_upgrade_even_in_the_wrong_order(configure, managers, order, release):
    with programs_of(build(release)):
        cluster = configure(hosts=3, devices=2, managers=managers).start()
        cluster.tenure("ban", 1, "--timeout", "60s")
        with dead(cluster.devices[1]):  # so that the counters leap
            cluster.devices[1].wipe_memory()
        cluster.wait_attached(0)
        if managers > (1 if release == V0_4 else 2):  # which a ban can do without
            cluster.managers[-1].kill()  # so that its disk lacks a ban
        cluster.tenure("ban", 2, "--timeout", "60s")
    with programs_of(build(V0_5_1 if release == V0_4 else PREVIOUS)):
        written = write_claims(cluster.spawn_worker(0))
    for step in order.split():
        together = [daemon for kind in step.split("+") for daemon in getattr(cluster, kind)]
        for daemon in together:
            daemon.kill()
        for daemon in together:
            start_upgraded(daemon)
        wait_until(lambda: cluster.tenure("status", check=False).stdout)
        wait_until(lambda: cluster.status()["unreachable"] == [])
        assert [host["state"] for host in cluster.status()["hosts"][1:]] == ["banned"] * 2
    assert all(claim.read(0, 2 * BLOCK) == expected for claim, expected in written)

    cluster.tenure("unban", 1, "--timeout", "60s")
    with dead(*cluster.devices):
        for device in cluster.devices:
            device.wipe_memory()
    cluster.wait_attached(0, 1)
    assert (cluster.host(2)["state"], cluster.host(2)["incarnations"]) == ("banned", [0, 0])


@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    "release", [V0_4, *(pytest.param(old, marks=pytest.mark.long) for old in (V0_5, "ce9eb04", "6871616"))]
)
def test_a_worker_from_before_the_previous_release_is_told_to_upgrade(configure, release):
    old, cluster = build(release), configure().start()
    with programs_of(old), pytest.raises(tenure.Unavailable, match="upgrade"):
        cluster.spawn_worker(0, timeout=2).claim(timeout=2)
    assert cluster.status()["owned"] == 0


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("release", [V0_4, pytest.param(V0_5, marks=pytest.mark.long)])
def test_a_device_and_a_command_that_are_too_far_apart_both_say_what_to_do(configure, release):
    old, cluster = build(release) / "bin" / "tenure", configure().start()
    device = cluster.devices[0]
    said = run(old, "status", "--dir", cluster.dir, check=False)
    assert said.returncode != 0 and "upgrade the older one" in said.stdout + said.stderr
    wait_until(lambda: "a program of 0.5.0 or earlier" in device.output.read_text())

    device.stop()
    device.wipe_memory()
    device.argv[0] = old
    device.start()
    wait_until(lambda: "older one, to 0.5.1" in cluster.tenure("health", check=False).stdout)
