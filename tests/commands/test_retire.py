"""`tenure device drain`, `undrain` and `remove`."""

import mmap
import struct

import pytest
from test_membership_checks import started

import tenure
from faults import Load, claim_until_refused, dead, when_granted
from harness import run, wait_until
from monitoring import address, get, wait_ready
from releases import V0_4, V0_5_1, build, programs_of, upgrade
from wiretap import Trap

EACH = 512  # blocks of a device
OPERATOR = 8  # the head of a command's links


def device_of(claim):
    return claim.blocks[0] // EACH


def one_on_each(worker, devices):
    claims = {device_of(claim): claim for claim in claim_until_refused(worker, 8)[0]}
    assert len(claims) == devices
    for claim in claims.values():
        claim.write(0, b"kept")
    return claims


def states(cluster):
    return [device["state"] for device in cluster.status()["devices"]]


def is_well(cluster):
    config = cluster.config
    ready = all(get(part["http"], "/readyz")[0] == 200 for part in config["manager"] + config["host"])
    return ready and cluster.tenure("health", check=False).returncode == 0


@pytest.mark.parametrize("gone", [0, 1])
def test_a_device_is_drained_and_removed_under_load(configure, transport, gone):
    cluster = configure(size="3GiB", devices=3, transport=transport).up()
    worker = cluster.connect(0)
    claims = one_on_each(worker, 3)
    requests = worker.release_requests()
    load = Load(cluster, 0, 1)

    assert "drain" in cluster.tenure("device", "remove", gone, check=False).stderr
    assert states(cluster) == ["serving"] * 3
    assert cluster.tenure("device", "drain", gone, "--wait", "0.2s", check=False).returncode == 1
    assert requests.get(timeout=30).blocks == claims[gone].blocks
    assert claims[gone].read(0, 4) == b"kept"
    claims.pop(gone).release()
    cluster.tenure("device", "drain", gone)
    cluster.tenure("device", "remove", gone)

    assert states(cluster)[gone] == "removed"
    assert cluster.status()["total"] == 2 * EACH
    assert not (cluster.runtime / f"device-{gone}.memory").exists()
    wait_until(lambda: is_well(cluster))
    assert load.finish([block for claim in claims.values() for block in claim.blocks])["Fenced"] == 0
    assert all(claim.read(0, 4) == b"kept" for claim in claims.values())

    cluster.tenure("down")
    cluster.up()
    assert {device_of(claim) for claim in claim_until_refused(cluster.connect(1), 64)[0]} == set(claims)
    assert cluster.json("device", "add", "--size", "1GiB")["first_block"] == 3 * EACH


def test_a_drain_that_waits_for_an_added_device_says_so_and_does_not_advise_force(configure):
    cluster = configure(size="2GiB", devices=2).start()
    claim = cluster.connect(0).claim()
    cluster.tenure("device", "add", "--size", "1GiB", check=False)
    done = cluster.tenure("device", "drain", device_of(claim), "--wait", "1s", check=False)
    assert done.returncode == 1
    assert "an added device has yet to start" in done.stdout and "--force" not in done.stdout


def test_a_drain_outlasts_the_devices_memory_until_it_is_undone(configure):
    cluster = configure(size="2GiB", devices=2).start()
    cluster.tenure("device", "drain", 1)
    cluster.devices[1].kill()
    cluster.devices[1].wipe_memory()
    cluster.devices[1].start()
    cluster.wait_attached()
    worker = cluster.connect(0)
    claims, reason = claim_until_refused(worker, 64)
    assert ({device_of(claim) for claim in claims}, reason) == ({0}, "full")
    cluster.tenure("device", "undrain", 1)
    assert device_of(when_granted(worker.claim, 64)) == 1


def test_undoing_a_drain_ends_its_requests(configure):
    cluster = configure(size="2GiB", devices=2).up()
    worker = cluster.connect(0)
    claims = one_on_each(worker, 2)
    assert cluster.tenure("device", "drain", 1, "--wait", 0, check=False).returncode == 1
    cluster.tenure("device", "undrain", 1)
    assert worker.release_requests().get(timeout=1) is None
    assert claims[1].read(0, 4) == b"kept"


@pytest.mark.release_only
def test_a_drain_asks_again_if_its_request_goes_and_its_end_spares_other_requests(configure):
    cluster = configure(size="2GiB", devices=2).start()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claims = one_on_each(cluster.connect(0), 2)

    def requests():
        return sorted(each["seconds_left"] > 600 for each in cluster.json("extent", "list")["releases"])

    cluster.tenure("extent", "release", "--head", 0, "--range", f"{EACH}-{2 * EACH - 1}", "--deadline", "1h")
    with started(cluster.dir, "device", "drain", "1", "--wait", "10m") as drain:
        wait_until(lambda: requests() == [False, True])
        with dead(cluster.managers[0]):  # so it takes the request, and leaves the drain
            assert cluster.tenure("device", "undrain", 1, check=False).returncode == 1
        wait_until(lambda: requests() == [False, True])
        wait_ready(address(cluster, "manager"))
        cluster.tenure("device", "undrain", 1)
        assert drain.wait(timeout=60) == 1
    assert requests() == [True] and claims[1].read(0, 4) == b"kept"


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_an_undrain_ends_the_request_of_a_drain_from_before_0_5_1(configure):
    """Such a request does not say that it is a drain's, and may outlast two upgrades."""
    with programs_of(build(V0_5_1)):
        cluster = configure(size="2GiB", devices=2).start()
        cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    claims = one_on_each(cluster.connect(0), 2)
    old = build(V0_4) / "bin" / "tenure"
    run(old, "device", "drain", "1", "--wait", "1s", "--dir", cluster.dir, check=False)
    for _ in upgrade(cluster):
        pass
    assert len(cluster.json("extent", "list")["releases"]) == 1
    cluster.tenure("device", "undrain", 1)
    assert cluster.json("extent", "list")["releases"] == [] and claims[1].read(0, 4) == b"kept"


@pytest.mark.parametrize("how", ["dead", "forced"])
def test_a_device_that_still_has_claims_is_removed_and_all_else_works(configure, how):
    cluster = configure(hosts=3, size="2GiB", devices=2).start()
    worker = cluster.connect(0)
    claims = one_on_each(worker, 2)
    if how == "dead":
        cluster.devices[0].kill()
    before = cluster.config
    assert "--force" in cluster.tenure("device", "remove", 0, check=False).stderr
    assert cluster.config == before
    cluster.tenure("device", "remove", 0, "--force")

    with pytest.raises(tenure.Fenced):
        claims[0].read(0, 4)
    assert claims[0].release() is False
    assert claims[1].read(0, 4) == b"kept"
    wait_until(lambda: is_well(cluster))
    cluster.tenure("quota", 1, "600MiB")
    assert len(when_granted(cluster.connect(1).claim, 300).blocks) == 300
    cluster.tenure("extent", "add", "--head", 0, "--size", "4MiB", "--tag", "t")
    assert device_of(worker.accept("t")) == 1
    for command in (["check"], ["extent", "list"], ["host", "remove", 2], ["events"], ["audit"]):
        cluster.tenure(*command)
    assert "has been removed" in cluster.tenure("pool", "--index", 0, check=False).stderr


def test_a_quota_still_moves_between_the_devices_that_are_left(configure):
    cluster = configure(size="6GiB", devices=3).start()
    worker = cluster.connect(0)
    cluster.tenure("device", "remove", 0, "--force")
    wait_until(lambda: worker.incarnations[0] == 0)
    cluster.tenure("quota", 0, "1GiB")
    assert worker.claim(blocks=512, wait=True, timeout=30).release()


@pytest.mark.parametrize(("index", "words"), [(0, "only device"), (1, "there is no device 1")])
def test_the_only_device_and_an_unknown_one_are_refused(configure, index, words):
    cluster = configure()
    before = cluster.config
    done = cluster.tenure("device", "remove", index, check=False)
    assert (done.returncode, cluster.config) == (2, before)
    assert words in done.stderr


def test_a_claim_that_the_hosts_counts_miss_keeps_its_device_in_the_pool(configure):
    """A reading misses one that changes hands meanwhile. Here its holder's count stays at 0."""
    cluster = configure(size="2GiB", devices=2, hosts=1).start()
    cluster.tenure("device", "drain", 1)
    claim = when_granted(cluster.connect(0).claim, 37)
    claim.write(0, b"kept")
    cluster.tenure("device", "undrain", 1)
    with cluster.devices[0].memory.open("r+b") as file, mmap.mmap(file.fileno(), 1 << 16) as memory:
        (owned,) = (at for at in range(40, len(memory), 4096) if memory[at : at + 8] == b"\x25" + bytes(7))
        memory[owned] = 0
        assert cluster.tenure("device", "drain", 0, "--wait", "1s", check=False).returncode == 1
        assert cluster.tenure("device", "remove", 0, check=False).returncode == 1
        memory[owned] = 37
    assert claim.read(0, 4) == b"kept" and claim.release()
    cluster.tenure("device", "remove", 0)


@pytest.mark.release_only
def test_an_empty_devices_table_is_not_read_to_drain_or_undrain_it(tapped):
    cluster, tap = tapped(size="2004MiB", devices=2)
    whole_table, readings = struct.pack("<QQ", 501 * 8, 0), []

    def note(link, frame):
        if link.role == "manager" and frame.endswith(whole_table):
            readings.append(link.head)

    tap.traps.append(Trap(note, 0, 0))
    cluster.tenure("device", "drain", 0)
    cluster.tenure("device", "undrain", 0)
    assert OPERATOR not in readings
    cluster.tenure("device", "drain", 1)  # so that the claim lies on the tapped device
    with when_granted(cluster.connect(0).claim, 1):
        cluster.tenure("check")  # to show that a reading is noticed
    assert OPERATOR in readings


@pytest.mark.release_only
def test_a_drain_fails_if_it_is_ended_while_it_looks_at_the_table(tapped):
    cluster, tap = tapped(size="6GiB", devices=2)
    occupancy = struct.pack("<QQ", 3 * 2, 0)  # of three segments
    look = Trap(lambda link, frame: link.head == OPERATOR and frame.endswith(occupancy), 0, 0)
    tap.traps.append(look)
    with started(cluster.dir, "device", "drain", "0") as drain:
        look.wait()
        cluster.tenure("device", "undrain", 0)
        look.let_go()
        assert drain.wait(120) == 1
