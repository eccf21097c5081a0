"""Faults while another host's value is being received straight into the caller's buffer."""

import contextlib
import os
import signal
import threading

import pytest

from harness import wait_until
from sharing import WAITS_FOR_HOLDERS, spawn_member, start_sharing
from values import KIB, MIB, value_of
from wiretap import OPS, Link, Wiretap

SIZE = 8 * MIB
SECRET = b"secret.."


class Dam:
    """Until it opens, one load with a pass reaches the device, and only the start of its reply returns."""

    def __init__(self, monkeypatch):
        self.open = threading.Event()
        self.first = None
        self.room = 48 * KIB
        self.leaked = False
        lock, forward, send = threading.Lock(), Link._forward, Link._send

        def hold_request(link, frame):
            if (link.role, frame[4], len(frame)) == ("worker", OPS["load"], 32) and frame[24] & 3 == 3:
                with lock:
                    is_first, self.first = not self.first, self.first or link
                if not is_first:
                    self.open.wait()
            forward(link, frame)

        def hold_reply(link, direction, peer, data):
            if direction == "replies" and link.head == 1 and SECRET in data:
                self.leaked = True
            if direction == "replies" and link is self.first and not self.open.is_set():
                start, data = data[: self.room], data[self.room :]
                self.room -= len(start)
                send(link, direction, peer, start)
                if data:
                    self.open.wait()
            send(link, direction, peer, data)

        monkeypatch.setattr(Link, "_forward", hold_request)
        monkeypatch.setattr(Link, "_send", hold_reply)


class Scene:
    """Host 1's get of host 0's value stands still, with a part of one reply in its buffer."""

    def __init__(self, cluster, dam, open_cache, buffer):
        self.cluster, self.dam, self.buffer = cluster, dam, buffer
        self.holder = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True, capacity=SIZE)
        open_cache(cluster, 1, shared=True)  # so that its keeper is ended too
        assert self.holder.set("key", value_of(1, SIZE))
        buffer.write_bytes(bytes(SIZE))
        self.asker = spawn_member(cluster, 1, WAITS_FOR_HOLDERS)
        self.asker.execute(f"import mmap; file = open({str(buffer)!r}, 'r+b')")
        self.asker.begin("result = cache.get_into('key', mmap.mmap(file.fileno(), 0))")
        wait_until(lambda: buffer.read_bytes() != bytes(SIZE))

    def finish(self):
        self.dam.open.set()
        return self.asker.finish(), self.buffer.read_bytes()


@pytest.fixture
def scene(configure, open_cache, monkeypatch, tmp_path):
    cluster, dam = configure(hosts=2, devices=1, transport="tcp"), Dam(monkeypatch)
    with contextlib.closing(Wiretap(cluster)), contextlib.ExitStack() as stack:
        stack.callback(dam.open.set)
        yield Scene(start_sharing(cluster), dam, open_cache, tmp_path / "buffer")


FAULTS = {
    "kill the keeper": lambda scene: os.kill(scene.holder.stats().keeper_pid, signal.SIGKILL),
    "fence the holder": lambda scene: scene.cluster.tenure("fence", 0),
    "fence the asker": lambda scene: scene.cluster.tenure("fence", 1),
    "restart the device": lambda scene: scene.cluster.devices[0].restart(),
    "evict": lambda scene: None,  # the set that follows every fault does it
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_get_whose_room_is_reused_misses_and_leaves_zeros(scene, fault):
    FAULTS[fault](scene)
    wait_until(lambda: scene.holder.set("next", SECRET * (SIZE // len(SECRET))))
    size, arrived = scene.finish()
    assert (size, arrived.count(0), scene.dam.leaked) == (None, SIZE, False)
    scene.cluster.audit()


def test_a_get_outlasts_a_link_that_breaks_in_a_reply(scene):
    scene.dam.first.reset()
    size, arrived = scene.finish()
    assert size == SIZE and arrived == value_of(1, SIZE)
