"""What happens while an heir has been given a drained host's blocks, and has yet to adopt their values."""

import contextlib
import os
import re
import signal
import struct
from pathlib import Path

import pytest

from harness import BLOCK, wait_until
from keepers import keeper_paused
from sharing import WAITS_FOR_HOLDERS, spawn_member, start_sharing, trap_frame, trap_manifest
from values import KIB, MIB, value_of
from wiretap import OPS, Link, Wiretap

SIZE = 20 * KIB


@pytest.fixture
def members(configure, open_cache):
    """A cluster, its tap, and the shared cache of each of three hosts."""
    cluster = configure(hosts=3, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        yield cluster, tap, [open_cache(cluster, head, shared=True) for head in range(3)]


def test_a_deleted_value_does_not_come_back_from_the_heir_of_a_killed_keeper(members):
    cluster, tap, (leaver, heir, other) = members
    cluster.tenure("quota", 2, 0)
    deleters = {"here": heir, "there": other}
    assert all(leaver.set_many(dict.fromkeys(deleters, bytes(SIZE)))) and heir.set("own", b"value")
    manifest = trap_manifest(tap)
    with keeper_paused(leaver):  # a command that finds the block given waits for the counts
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    manifest.wait()
    with tap.condition("no requests", "worker", head=1, purpose=0):  # so it cannot accept
        # Its bid, once it has the 2 values' manifest.
        has_it = trap_frame(tap, "letter", struct.pack("<Q2I", 16 + 2 * 80, 1, 0), head=1)
        manifest.let_go()
        has_it.wait()
        has_it.let_go()
        keeper = leaver.stats().keeper_pid
        leaver.close()
        os.kill(keeper, signal.SIGKILL)
        wait_until(lambda: not cluster.host(0)["workers"])
        deleted = [key for key, cache in deleters.items() if cache.delete(key) is not None]
    wait_until(lambda: other.delete("absent") is False)
    assert heir.exists_many(deleters) == [key not in deleted for key in deleters]


def test_a_deleted_value_does_not_come_back_from_a_fenced_heir(members):
    cluster, tap, (leaver, heir, other) = members
    cluster.tenure("quota", 2, 0)
    keys = [str(number) for number in range(64)]
    assert all(leaver.set_many(dict.fromkeys(keys, b"value"))) and heir.set("own", b"value")
    get = tap.trap("worker", "letter", head=1, sent=1, least=80)
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    get.wait()
    with keeper_paused(heir):
        cluster.tenure("quota", 0, "none")
        cluster.tenure("fence", 1)
        wait_until(lambda: None not in other.delete_many(keys))
        cluster.wait_attached()
        get.let_go()
    wait_until(lambda: heir.delete("absent") is False)
    assert not any(heir.exists_many(keys))


def test_an_heir_that_is_drained_too_loses_none_of_them(members):
    cluster, tap, (leaver, *heirs) = members
    values = {f"key-{number}": value_of(number, SIZE) for number in range(512)}
    assert all(leaver.set_many(values)) and all(heir.set("own", b"value") for heir in heirs)
    assert all(
        heirs[1].set_many((str(number), bytes(MIB)) for number in range(8))
    )  # so host 1 is chosen first
    manifest = trap_manifest(tap)
    cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    manifest.wait()
    cluster.tenure("host", "drain", 1, "--wait", "0s", check=False)
    wait_until(lambda: not heirs[0].set("probe", b"value"))  # so its keeper has heard
    manifest.let_go()
    for head in (0, 1):
        cluster.tenure("host", "drain", head)
    assert heirs[1].get_many(values) == [*values.values()]


def test_a_delete_that_a_whole_drain_overtakes_still_erases(members):
    cluster, tap, (leaver, heir, other) = members
    cluster.tenure("quota", 2, 0)
    assert leaver.set("key", b"value") and heir.set("own", b"value")
    deleter = spawn_member(cluster, 1, 10 * WAITS_FOR_HOLDERS)
    letter = tap.trap("worker", "letter", head=1)
    deleter.begin("result = cache.delete('key')")
    letter.wait()
    cluster.tenure("host", "drain", 0)
    wait_until(lambda: other.delete("absent") is False)
    letter.let_go()
    assert deleter.finish() is True and not heir.exists("key")


@pytest.mark.release_only
def test_a_wrong_size_in_a_manifest_takes_no_memory(configure, open_cache, monkeypatch):
    forward, offers = Link._forward, []

    def garble(link, frame):
        if frame[4] == OPS["letter"] and frame[32:48] == struct.pack("<2Q", 5, 6):
            offers.append(frame := frame[:72] + struct.pack("<Q", 900 * MIB) + frame[80:])
        forward(link, frame)

    monkeypatch.setattr(Link, "_forward", garble)
    cluster = configure(hosts=2, size="1GiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)):
        start_sharing(cluster)
        leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
        assert leaver.set("key", b"value") and heir.set("own", b"value")
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: len(offers) > 2)
        status = Path(f"/proc/{heir.stats().keeper_pid}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * KIB < 450 * MIB


@pytest.mark.release_only
def test_a_false_size_of_a_value_to_copy_takes_no_memory(configure, open_cache, monkeypatch):
    """The parcel of one block becomes one of copies, whose value has 450 blocks."""
    forward = Link._forward

    def lie(link, frame):
        if frame[4] == OPS["letter"] and frame[32:48] == struct.pack("<2Q", 5, 6) and len(frame) > 100:
            blocks = range(450)
            item = frame[104:128] + struct.pack("<3Q2IQ", 900 * MIB, 0, 0, 0, len(blocks), 0)
            pieces = [(BLOCK - 1) << 43 | block * BLOCK for block in blocks]
            manifest = struct.pack("<2I450Q", 0, 450, *blocks) + item + struct.pack("<450Q", *pieces)
            note = frame[32:72] + struct.pack("<Q", len(manifest)) + frame[80:88] + manifest
            frame = struct.pack("<I", 24 + len(note)) + frame[4:28] + struct.pack("<I", len(note)) + note
        forward(link, frame)

    monkeypatch.setattr(Link, "_forward", lie)
    cluster = configure(hosts=2, size="1GiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        leaver, heir = (open_cache(cluster, head, shared=True) for head in range(2))
        assert leaver.set("key", b"value") and heir.set("own", b"value")
        get = trap_frame(tap, "letter", struct.pack("<2Q", 900 * MIB, 900 * MIB), head=1)
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        get.wait()
        status = Path(f"/proc/{heir.stats().keeper_pid}/status").read_text()
        get.let_go()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * KIB < 450 * MIB
