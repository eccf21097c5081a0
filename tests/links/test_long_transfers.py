"""Pauses, kills and fences in the middle of transfers that are long enough for stripes."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from faults import paused, when_granted
from harness import wait_until

BLOCKS = 16
SIZE = BLOCKS << 21
PATIENT = 120

WRITE_UNTIL_FENCED = f"""
try:
    while True:
        claim.write(0, value, timeout={PATIENT})
except tenure.Fenced:
    pass
"""


@pytest.fixture
def pool(configure, transport):
    cluster = configure(size=f"{SIZE >> 20}MiB", transport=transport)
    cluster.start().tenure("silence", "60s")
    yield cluster
    cluster.audit()


def stores_of(cluster, head):
    return sum(record["op"] == "store" for record in cluster.log("--head", head, "--block", 0))


def test_values_come_back_whole_while_the_device_is_killed_again_and_again(pool):
    claim = pool.connect(0).claim(BLOCKS)
    pattern, rounds, kills = memoryview(os.urandom(2 * SIZE)), [], []

    def write_and_read():
        while len(kills) < 3:
            value = pattern[len(rounds) * 4099 :][:SIZE]
            claim.write(0, value, timeout=PATIENT)
            rounds.append(claim.read(0, SIZE, timeout=PATIENT) == bytes(value))

    with ThreadPoolExecutor() as threads:
        moving = threads.submit(write_and_read)
        try:
            for _ in range(3):
                wait_until(lambda: len(rounds) > max(kills, default=0) + 1 or moving.done(), PATIENT)
                pool.devices[0].kill()
                pool.devices[0].start()
                kills.append(len(rounds))
        finally:
            kills += [0] * 3
        moving.result()
    assert all(rounds)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_writer_that_stops_midway_delays_no_fence_and_leaves_the_next_owner_zeros(pool, fault):
    writer = pool.spawn_worker(0)
    writer.execute(f"import tenure; claim = worker.claim({BLOCKS}); value = b'x' * {SIZE}")
    writer.begin(WRITE_UNTIL_FENCED)
    wait_until(lambda: stores_of(pool, 0) > 24)
    getattr(writer, fault)()
    pool.tenure("fence", 0)
    claim = when_granted(pool.connect(1).claim, BLOCKS)
    if fault == "pause":
        writer.resume()
        writer.finish()
    assert claim.read(0, SIZE, timeout=PATIENT).count(0) == SIZE


def test_calls_that_time_out_midway_leave_their_buffers_alone(pool):
    claim, chance = pool.connect(0).claim(BLOCKS), random.Random(1)
    claim.write(0, b"\1" * SIZE, timeout=PATIENT)
    timeouts = 0
    for attempt in range(12):
        source, target = bytearray(b"\1" * SIZE), bytearray(SIZE)
        with paused(*pool.devices[: attempt % 3 == 0]):
            for call, buffer in chance.sample([(claim.write, source), (claim.read_into, target)], 2):
                try:
                    call(0, buffer, timeout=chance.uniform(0.0002, 0.003))
                except tenure.Unavailable:
                    timeouts += 1
                buffer[::4096] = b"\xdd" * (SIZE // 4096)
        assert claim.read(0, SIZE, timeout=PATIENT).count(1) == SIZE
        assert target.count(0xDD) == SIZE // 4096
    assert timeouts >= 8


def test_a_write_that_timed_out_never_lands_on_a_later_one(pool):
    worker = pool.connect(0)
    claim = worker.claim(BLOCKS)
    claim.write(0, bytes(SIZE), timeout=PATIENT)
    places = range(0, SIZE, 256 << 10)
    for _ in range(4):
        with paused(pool.devices[0]), pytest.raises(tenure.Unavailable):
            claim.write(0, b"\1" * SIZE, timeout=0.05)
        worker.write_many([(claim, place, b"\2") for place in places], timeout=PATIENT)
        assert claim.read(0, SIZE, timeout=PATIENT).count(2) == len(places)
