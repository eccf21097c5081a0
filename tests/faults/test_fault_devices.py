"""Devices that die, stall, lose their memory or disk, or run out of either."""

import errno
import os
import random
import shutil
import struct
import subprocess
import time

import pytest

import tenure
from faults import (
    SILENCE,
    Cuts,
    Load,
    dead,
    is_swept,
    measure,
    paused,
    settles_at,
    small_disk,
    when_granted,
)
from harness import BLOCK, TENURE, copy_live, native_env, remove_live, run, wait_until
from hints import GARBAGE, homes_offset

# Each write is acknowledged before the next begins, so whatever is read back must be the last, whole.
REWRITE = """
import os
claim, turn = worker.claim(4), 0
while not os.path.exists({stop!r}):
    turn += 1
    data = bytes([turn % 251]) * claim.size
    claim.write(0, data, timeout=100)
    assert claim.read(0, claim.size, timeout=100) == data
result = claim.blocks
"""
BATCHES = """
import os
while not os.path.exists({stop!r}):
    assert worker.claim(20_000, timeout=100).release(timeout=100)
"""


@pytest.mark.parametrize("kills", [8, pytest.param(200, marks=pytest.mark.long)])
def test_a_device_is_killed_amid_batches_stores_and_fences(configure, transport, kills, tmp_path):
    cluster = configure(transport=transport, hosts=3, size="64GiB").start()
    load = Load(cluster, 0)
    stop = tmp_path / "stop"
    writer, claimer = cluster.spawn_worker(1), cluster.spawn_worker(1)
    writer.begin(REWRITE.format(stop=str(stop)))
    claimer.begin(BATCHES.format(stop=str(stop)))
    victim = cluster.connect(2)
    chance = random.Random(1)
    for _ in range(kills):
        doomed = victim.claim(5000, timeout=100)
        argv = [TENURE, "fence", "2", "--dir", cluster.dir, "--timeout", "60s"]
        with subprocess.Popen(argv, env=native_env(), stdout=subprocess.DEVNULL) as fence:
            time.sleep(chance.random() / 30)
            cluster.devices[0].restart()
        assert fence.returncode == 0
        assert not doomed.release(timeout=100)
        load.goes_on()
    stop.touch()
    claimer.finish()
    load.finish_unharmed(writer.finish())
    assert len(cluster.tenure("events", "--head", 2, "--json").stdout.splitlines()) == kills


@pytest.mark.parametrize("sent", [0.5, 1], ids=["half-sent", "unanswered"])
@pytest.mark.parametrize("op", ["cas", "store"])
def test_a_call_outlives_the_device_that_it_was_sent_to(tapped, op, sent):
    cluster, tap = tapped()
    load = Load(cluster, 1)
    worker = cluster.spawn_worker(0)
    trap = tap.trap("worker", op, head=0, sent=sent, least=2000)
    worker.begin("claim = worker.claim(500); claim.write(0, b'x' * 200_000); result = claim.blocks")
    trap.wait()
    cluster.devices[0].restart()
    trap.let_go()
    load.finish_unharmed(worker.finish())
    assert worker.execute("result = claim.read(0, 200_000)") == b"x" * 200_000


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("memory", ["wiped", "copied", "restored"])
def test_other_memory_fences_every_holder_and_bans_hold(configure, transport, memory, disk, tmp_path):
    cluster = configure(transport=transport, hosts=3, size="1GiB", managers=3).start()
    device, forgetful = cluster.devices[0], cluster.managers[0]
    cluster.tenure("quota", 1, "1GiB")
    wait_until(lambda: all(any(manager.disk.glob("*.json")) for manager in cluster.managers))
    copy_live(forgetful.disk, tmp_path / "old")
    load = Load(cluster, 1)
    worker = cluster.connect(0)
    claim = worker.claim(4)
    claim.write(0, b"before")
    backup = cluster.runtime / "backup"
    with paused(device):
        run("cp", "--sparse=always", device.memory, backup)
    claim.write(0, b"after!")
    with dead(forgetful):
        cluster.tenure("ban", 2, "--timeout", "30s")
        with dead(device):
            forgetful.wipe_disk()
            if disk == "old":
                shutil.copytree(tmp_path / "old", forgetful.disk)
            if memory == "wiped":
                device.wipe_memory()
            else:
                run("mv" if memory == "copied" else "cp", backup, device.memory)
    backup.unlink(missing_ok=True)

    with pytest.raises(tenure.Fenced) as fenced:
        claim.read(0, 6)
    assert fenced.value.cause == "device-lost"
    fresh = measure("claims go on after a wipe", lambda: worker.claim(4))
    assert fresh.read(0, 6) == bytes(6)
    assert load.finish(fresh.blocks)["Fenced"] > 0
    assert (cluster.host(2)["state"], cluster.host(2)["incarnation"]) == ("banned", 0)


@pytest.mark.parametrize("when", ["running", "dead"])
def test_a_lost_disk_alone_fences_nobody(daemons, when):
    load = Load(daemons, 0, 1)
    device = daemons.devices[0]
    if when == "running":
        remove_live(device.disk)
        load.goes_on()
    with dead(device):
        device.wipe_disk()
    load.finish_unharmed()


def fill(disk):
    with (disk / "filler").open("wb", buffering=0) as file, pytest.raises(OSError) as full:
        while True:
            file.write(bytes(1 << 16))
    assert full.value.errno == errno.ENOSPC


def test_a_full_log_disk_stops_nothing(configure, transport, tmp_path):
    cluster = configure(transport=transport)
    cluster.set_config("device", 0, log_size="4MiB")
    with small_disk(tmp_path / "disk", "16m") as disk:
        cluster.devices[0].disk.symlink_to(disk)
        load = Load(cluster.start(), 0, 1)
        fill(disk)
        worker = cluster.connect(0)
        for _ in range(3):
            for _ in range(2000):
                worker.claim(8).release()
            cluster.devices[0].restart()
        load.finish_unharmed()
        cluster.devices[0].stop()


def test_a_disk_too_small_for_the_log_is_named_at_the_start(configure, tmp_path):
    cluster = configure()
    with small_disk(tmp_path / "disk", "1m") as disk:
        cluster.devices[0].disk.symlink_to(disk)
        done = cluster.tenure("pool", check=False)
    assert done.returncode == 1
    assert "log" in done.stderr
    assert os.strerror(errno.ENOSPC) in done.stderr


@pytest.mark.parametrize("limit", ["budget", "tmpfs"])
def test_with_backing_memory_used_up_only_new_stores_fail(configure, transport, limit, tmp_path):
    cluster = configure(transport=transport)
    with small_disk(tmp_path / "memory", "256m") as disk:
        setting = {"memory_budget": "200MiB"} if limit == "budget" else {"memory": str(disk / "memory")}
        cluster.set_config("device", 0, threads=2, **setting)
        cluster.overcommit()
        load = Load(cluster.start(), 1)
        hog = cluster.connect(0).claim(200)
        data = os.urandom(BLOCK)
        with pytest.raises(tenure.Unavailable, match="memory"):
            for block in range(200):
                hog.write(block * BLOCK, data)
        assert block > 0
        assert hog.read((block - 1) * BLOCK, BLOCK) == data
        assert cluster.connect(1).claim(100).release()
        cluster.devices[0].restart()
        assert hog.read(0, BLOCK) == data
        assert hog.release()
        load.finish_unharmed()
        cluster.devices[0].stop()


@pytest.mark.parametrize("timed", [False, pytest.param(True, marks=pytest.mark.long)])
@pytest.mark.parametrize("fault", ["paused", "cut", "dead"])
def test_one_silent_device_of_several_costs_only_its_own_blocks(configure, transport, fault, timed):
    cluster = configure(transport=transport, hosts=3, devices=3, size="12GiB", managers=2)
    cuts = Cuts(cluster)
    load = Load(cluster.start(), 1, 2)
    worker = cluster.connect(0)
    first = worker.claim(2)
    first.write(0, b"kept")
    silent = first.blocks[0] // 2048
    device = cluster.devices[silent]
    with {"paused": paused(device), "cut": cuts.cut("device", silent), "dead": dead(device)}[fault]:
        began = time.monotonic()
        moved = worker.claim(7)  # it is sent to the silent device first
        took = time.monotonic() - began
        print(f"measured: a claim leaves a {fault} device: {took:.3f} s")
        assert moved.blocks[0] // 2048 != silent
        assert took < 0.2 or not timed
        with pytest.raises(tenure.Unavailable):
            first.read(0, 4, timeout=0.2)
        newcomer = cluster.connect(0).claim()
        while time.monotonic() < began + (30 if timed else SILENCE + 1):
            with worker.claim(3) as claim:
                assert claim.blocks[0] // 2048 != silent
            time.sleep(0.01)
    assert first.read(0, 4) == b"kept"
    load.finish_unharmed(first.blocks + moved.blocks + newcomer.blocks)
    assert cluster.host(0)["incarnations"] == [1, 1, 1]


def test_a_wiped_device_of_several_costs_only_its_own_blocks(configure, transport):
    cluster = configure(transport=transport, devices=2, size="8GiB").start()
    worker = cluster.connect(0)
    lost, kept = sorted((worker.claim(1500, wait=True) for _ in range(2)), key=lambda claim: claim.blocks[0])
    load = Load(cluster, 0, 1)
    with dead(cluster.devices[0]):
        cluster.devices[0].wipe_memory()
    with pytest.raises(tenure.Fenced):
        lost.read(0, 1)
    kept.write(0, b"kept")
    again = when_granted(worker.claim, 1500)
    load.finish(kept.blocks + again.blocks)


def test_a_host_that_dies_while_a_device_is_down_is_swept_on_each(configure, transport):
    cluster = configure(transport=transport, devices=2, size="8GiB").start()
    victim = cluster.spawn_worker(0)
    victim.claim(1500, wait=True), victim.claim(1500, wait=True)
    with dead(cluster.devices[0]):
        cluster.agents[0].kill()
        victim.kill()
        wait_until(lambda: '"fence"' in cluster.tenure("events", "--json", "--device", 1).stdout)
    wait_until(lambda: not cluster.status()["left_out"])  # or the counts leave device 0 out
    wait_until(lambda: is_swept(cluster, 0))
    settles_at(cluster, 0)
    assert cluster.host(1)["incarnations"] == [1, 1]


@pytest.mark.parametrize("garbage", GARBAGE)
def test_garbage_in_the_placement_hints_costs_no_extent(configure, transport, garbage):
    extents = 32
    cluster = configure(transport=transport, size=f"{extents}GiB").start()
    load = Load(cluster, 0, 1)
    chance = random.Random(1)
    with cluster.devices[0].memory.open("r+b", buffering=0) as memory:
        offset = homes_offset(extents * 512)

        # The table begins two pages after the hints, so these are they.
        with cluster.connect(1) as prober:
            probe = prober.claim(1)
            word_at = offset + 2 * 4096 + 8 * probe.blocks[0]
            held = os.pread(memory.fileno(), 8, word_at)
            probe.release()
            assert bytes(8) != held != os.pread(memory.fileno(), 8, word_at)
        for _ in range(5):
            load.goes_on()
            words = [GARBAGE[garbage](chance) for _ in range(extents)]
            os.pwrite(memory.fileno(), struct.pack(f"{extents}Q", *words), offset)
        assert load.finish()["Refused"] == 0
        load.ask("churning.held.clear()")
        settles_at(cluster, 0)
        os.pwrite(memory.fileno(), struct.pack(f"{extents}Q", *words), offset)
    worker = cluster.connect(0)
    claims = measure("every extent is claimed", lambda: [worker.claim(512, True) for _ in range(extents)])
    assert sorted(claim.blocks[0] for claim in claims) == list(range(0, extents * 512, 512))


def test_data_leaves_room_on_a_tmpfs_for_hand_overs(configure, tmp_path):
    with small_disk(tmp_path / "small", "128m") as disk:
        cluster = configure(size="1GiB", transport="tcp")
        cluster.set_config("device", 0, memory=str(disk / "memory"))
        worker = cluster.start().connect(0)
        gift, filler = worker.claim(1), worker.claim(200)
        with pytest.raises(tenure.Unavailable, match="memory"):
            for block in range(200):
                filler.write(block * (2 << 20), b"x" * (2 << 20))
        for tag in range(64):
            worker.claim(1).give(1, str(tag))
        gift.give(1, "last")
        assert cluster.connect(1).accept("last").release()
