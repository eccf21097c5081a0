"""Members set, get and clear under faults. Every hit is checked against what all of them recorded."""

import os
import random
import signal
import time

from harness import wait_until
from sharing import spawn_member, start_members
from values import MIB

# A value begins with the number of its set, from which the rest follows.
USER = """
from pathlib import Path
draw, now = random.Random(head), time.monotonic_ns
private = tenure.cache.Cache(directory, head, capacity=2 << 20)
sets, hits, clears = {}, [], []
buffers = [bytearray(700 << 10) for _ in range(4)]

def whole(number):
    return number.to_bytes(8, "little") + value_of(number, number % (600 << 10))

while not Path(folder, "stop").exists():
    keys, began, choice = [str(draw.randrange(60)) for _ in buffers], now(), draw.random()
    if choice < 0.005:
        if cache.clear():
            clears.append((began, now()))
    elif choice < 0.1:
        private.set(keys[0], b"secret.." * 50_000)
    elif choice < 0.4:
        numbers = [draw.getrandbits(64) for _ in keys]
        cache.set_many(zip(keys, map(whole, numbers)))
        sets |= {number: (key, now()) for number, key in zip(numbers, keys)}
    else:
        for key, buffer, size in zip(keys, buffers, cache.get_many_into(keys, buffers)):
            number = int.from_bytes(buffer[:8], "little")
            assert buffer == (whole(number) if size else b"").ljust(len(buffer), bytes(1))
            buffer[:] = bytes(len(buffer))
            if size:
                hits.append((key, number, began))
            if size and number not in sets:
                with Path(folder, f"remote-hits-{head}").open("a") as tally:
                    tally.write(".")
result = sets, hits, clears
"""


def test_every_hit_was_set_under_its_key_since_the_last_clear(configure, transport, open_cache, tmp_path):
    cluster = start_members(configure, devices=3, transport=transport)
    watchers = [open_cache(cluster, head) for head in range(3)]
    users = [spawn_member(cluster, head, timeout=2, capacity=4 * MIB) for head in range(3)]
    tallies = [tmp_path / f"remote-hits-{head}" for head in range(3)]
    for head, user in enumerate(users):
        tallies[head].touch()
        user.begin(f"directory, head, folder = {(str(cluster.dir), head, str(tmp_path))!r}\n{USER}")

    def all_hit_on():
        before = [tally.stat().st_size for tally in tallies]
        for tally, size in zip(tallies, before, strict=True):
            wait_until(lambda tally=tally, size=size: tally.stat().st_size > size + 30, timeout=120)

    def signal_keeper(head, number):
        os.kill(wait_until(watchers[head].stats).keeper_pid, number)

    def lose_device(index):
        cluster.devices[index].kill()
        cluster.devices[index].wipe_memory()
        cluster.devices[index].start()

    faults = [
        lambda head: signal_keeper(head, signal.SIGKILL),
        lambda head: signal_keeper(head, signal.SIGTERM),
        lambda head: cluster.tenure("fence", head),
        lambda index: cluster.devices[index].restart(),
        lose_device,
    ]
    draw = random.Random(1)
    clearer, clears = open_cache(cluster, shared=True), []
    for fault in faults * 2:
        all_hit_on()
        fault(draw.randrange(3))
        cluster.wait_attached()
        all_hit_on()
        began = time.monotonic_ns()
        wait_until(clearer.clear)
        clears.append((began, time.monotonic_ns()))
    (tmp_path / "stop").touch()

    sets, hits = {}, []
    for own_sets, own_hits, own_clears in (user.finish() for user in users):
        sets |= own_sets
        hits += own_hits
        clears += own_clears
    for key, number, asked in hits:
        set_key, stored = sets[number]
        assert set_key == key and not any(stored < began and ended < asked for began, ended in clears)
    cluster.audit()
