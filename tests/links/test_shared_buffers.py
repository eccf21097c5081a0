"""Buffers that the device maps, with pauses and kills in the middle of its copies."""

import contextlib
import mmap
import os
import platform
import random
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tenure
from faults import paused, when_granted
from harness import BLOCK, wait_until, watch
from snapshots import lost_past

BLOCKS = 8
SIZE = BLOCKS * BLOCK
PATIENT = 120

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="no other device maps buffers")


@pytest.fixture
def pool(configure):
    cluster = configure(size=f"{SIZE >> 20}MiB")
    cluster.set_config("device", 0, log_size="16MiB")
    cluster.start().tenure("silence", "60s")
    yield cluster
    cluster.audit()


def is_mapped(cluster, name="tenure-buffer"):
    return name in Path(f"/proc/{cluster.devices[0].pid}/maps").read_text()


def map_it(cluster, call, name="tenure-buffer"):
    """The first calls go through the ring, and so do those that follow a break."""
    wait_until(lambda: [call(), is_mapped(cluster, name)][1], PATIENT)
    call()


def mapped_buffer(cluster, worker, claim, size=SIZE):
    buffer = worker.buffer(size)
    map_it(cluster, lambda: claim.read_into(0, buffer[:SIZE], timeout=PATIENT))
    return buffer


def new_file(size):
    file = os.memfd_create("callers-own")
    os.truncate(file, size)
    return file, mmap.mmap(file, size)


def test_a_buffer_works_over_either_transport_for_claims_and_the_cache(daemons, open_cache):
    worker, cache, chance = daemons.connect(0), open_cache(daemons), random.Random(1)
    claim = worker.claim(BLOCKS)
    file, own = new_file(2 * SIZE + 9999)
    cache.share_memory(file, memoryview(own)[9999:])
    os.close(file)
    for buffer in worker.buffer(2 * SIZE), cache.buffer(2 * SIZE), memoryview(own)[9999:]:
        assert buffer == bytes(2 * SIZE)
        for _ in range(4):
            size = chance.randrange(2 * BLOCK, 3 * BLOCK)
            source, target = (buffer[half + chance.randrange(999) :][:size] for half in (0, SIZE))
            source[:] = value = chance.randbytes(size)
            claim.write(777, [source[:5000], source[5000:]], timeout=PATIENT)
            claim.read_into(777, target, timeout=PATIENT)
            assert bytes(target) == value == claim.read(777, size, timeout=PATIENT)
            target[:] = bytes(size)
            assert cache.set("key", source) and cache.get_into("key", target) == size
            assert bytes(target) == value == cache.get("key")
    assert daemons.transport == "shm" or not is_mapped(daemons)


def test_each_block_is_one_logged_access_and_the_device_lets_go_with_the_last_view(pool):
    worker = pool.connect(0)
    claim = worker.claim(BLOCKS)
    view = mapped_buffer(pool, worker, claim)[:]

    def logs_whole_blocks():
        claim.write(0, view, timeout=PATIENT)  # noqa: F821
        claim.read_into(0, view, timeout=PATIENT)  # noqa: F821
        logged = {(each["op"], each["block"]) for each in pool.log() if each.get("bytes") == BLOCK}
        return len(logged) == 2 * BLOCKS

    wait_until(logs_whole_blocks, PATIENT)
    del view
    wait_until(lambda: not is_mapped(pool))


def test_dropped_buffers_do_not_pile_up_while_the_device_is_paused(pool):
    def open_buffers():
        names = []
        for fd in Path("/proc/self/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                names.append(os.readlink(fd))
        return sum("tenure-buffer" in name for name in names)

    before, worker = open_buffers(), pool.connect(0)
    claim = worker.claim(BLOCKS)
    claim.read_into(0, bytearray(SIZE), timeout=PATIENT)
    with paused(pool.devices[0]):
        for _ in range(10):
            with pytest.raises(tenure.Unavailable):
                claim.read_into(0, worker.buffer(SIZE), timeout=0.02)
        assert open_buffers() <= before + 1


@pytest.mark.parametrize("end", ["kill", "exec"])
def test_a_dead_workers_read_does_not_land_though_its_child_keeps_the_socket(pool, end):
    file, own = new_file(SIZE)
    victim = pool.spawn_worker(0)
    child = victim.execute(f"""
import mmap, os, threading, time
file = os.open("/proc/{os.getpid()}/fd/{file}", os.O_RDWR)
own, claim = mmap.mmap(file, {SIZE}), worker.claim({BLOCKS})
worker.share_memory(file, own)
claim.write(0, b"x" * {SIZE}, timeout={PATIENT})
read = lambda: claim.read_into(0, own, timeout={PATIENT})
if (result := os.fork()) == 0:
    time.sleep({PATIENT})
    os._exit(0)
""")
    try:
        map_it(pool, lambda: victim.execute("read()"), "callers-own")
        with paused(pool.agents[0]):  # or its fence might come first
            with paused(pool.devices[0]):
                victim.execute("threading.Thread(target=read).start()")
                time.sleep(0.2)
                if end == "kill":
                    victim.kill()
                else:
                    victim.begin(f"os.execve('/bin/sleep', ['sleep', '{PATIENT}'], {{}})")
                    wait_until(lambda: Path(f"/proc/{victim.pid}/cmdline").read_text().startswith("sleep"))
                own[:] = bytes(SIZE)
            assert not watch(lambda: own.find(b"x", 0) >= 0, 0.5)
    finally:
        os.kill(child, signal.SIGKILL)
        victim.kill()
        os.close(file)


def test_only_a_shared_mapping_of_that_file_in_memory_can_be_shared(pool):
    worker = pool.connect(0)
    (file, own), (other, _) = new_file(BLOCK), new_file(BLOCK)
    private = mmap.mmap(file, BLOCK, mmap.MAP_PRIVATE)
    reading, writing = os.pipe()
    for fd, buffer in (other, own), (file, private), (file, bytearray(BLOCK)), (reading, own), (9999, own):
        with pytest.raises(ValueError, match="file"):
            worker.share_memory(fd, buffer)
    for size in 0, 1 << 60:
        with pytest.raises(ValueError, match="a buffer must"):
            worker.buffer(size)
    worker.share_memory(file, own)
    with pytest.raises(BufferError):
        own.close()
    worker.close()
    own.close()
    for fd in file, other, reading, writing:
        os.close(fd)


def test_a_call_that_times_out_while_the_device_is_paused_midway_leaves_its_buffer_alone(pool):
    worker, chance = pool.connect(0), random.Random(1)
    claim = worker.claim(BLOCKS)
    buffer = mapped_buffer(pool, worker, claim)
    ones, marks = b"\1" * SIZE, b"\xdd" * SIZE
    claim.write(0, ones, timeout=PATIENT)

    def until_it_times_out(call):
        with pytest.raises(tenure.Unavailable):
            while True:
                call(0, buffer, timeout=0.05)

    with ThreadPoolExecutor() as threads:
        for call in [claim.read_into, claim.write] * 8:
            buffer[:] = ones
            calling = threads.submit(until_it_times_out, call)
            time.sleep(chance.uniform(0.002, 0.01))
            with paused(pool.devices[0]):
                calling.result()
                buffer[:] = marks
            assert claim.read(0, SIZE, timeout=PATIENT).count(1) == SIZE
            assert bytes(buffer).count(0xDD) == SIZE


def test_a_call_that_times_out_while_the_device_copies_leaves_its_buffer_alone(pool):
    worker, chance = pool.connect(0), random.Random(1)
    claim = worker.claim(BLOCKS)
    buffer = mapped_buffer(pool, worker, claim)
    ones, marks = b"\1" * SIZE, b"\xdd" * (SIZE >> 14)
    claim.write(0, ones, timeout=PATIENT)
    for call in [claim.read_into, claim.write] * 8:
        buffer[:] = ones
        with contextlib.suppress(tenure.Unavailable):
            call(0, buffer, timeout=chance.uniform(0.0001, 0.001))
        buffer[:: -(1 << 14)] = marks
        assert claim.read(0, SIZE, timeout=PATIENT) == ones
        assert buffer[:: -(1 << 14)] == marks


def test_a_device_that_was_paused_leaves_a_dead_workers_file_alone(pool):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.truncate(SIZE)
        own = mmap.mmap(file.fileno(), SIZE)
        for _ in range(3):
            reader = pool.spawn_worker(0)
            reader.execute(f"""
import mmap, os
file = os.open({file.name!r}, os.O_RDWR)
worker.share_memory(file, buffer := mmap.mmap(file, 0))
claim = worker.claim({BLOCKS}, wait=True, timeout={PATIENT})""")
            reader.begin(f"while True: claim.read_into(0, buffer, timeout={PATIENT})")
            wait_until(lambda: is_mapped(pool, file.name), PATIENT)
            time.sleep(0.02)
            with paused(pool.devices[0]):
                reader.kill()
                own[:] = b"\xdd" * SIZE
                time.sleep(0.01)
            wait_until(lambda: not is_mapped(pool, file.name))
            assert own[:].count(0xDD) == SIZE


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_writer_that_stops_midway_delays_no_fence_and_leaves_the_next_owner_zeros(pool, fault):
    writer = pool.spawn_worker(0)
    writer.execute(f"claim = worker.claim({BLOCKS}); value = worker.buffer({SIZE}); value[:] = b'x' * {SIZE}")
    writer.begin(f"while True: claim.write(0, value, timeout={PATIENT})")
    wait_until(lambda: is_mapped(pool), PATIENT)
    time.sleep(0.02)
    getattr(writer, fault)()
    pool.tenure("fence", 0)
    worker = pool.connect(1)
    claim, buffer = when_granted(worker.claim, BLOCKS), worker.buffer(SIZE)
    if fault == "pause":
        writer.resume()
        with pytest.raises(tenure.Fenced):
            writer.finish()
    for _ in range(3):
        buffer[:] = b"\xdd" * SIZE
        claim.read_into(0, buffer, timeout=PATIENT)
        assert bytes(buffer).count(0) == SIZE


@pytest.mark.parametrize("fault", ["kills", "holes"])
def test_values_come_back_whole_while_the_device_is_killed_or_the_file_is_punched(pool, fault):
    worker = pool.connect(0)
    claim, pattern = worker.claim(BLOCKS), memoryview(os.urandom(2 * SIZE))
    file, own = new_file(3 * SIZE)
    worker.share_memory(file, own)
    source, target = memoryview(own)[:SIZE], memoryview(own)[SIZE : 2 * SIZE]
    rounds, faults = [], []

    def write_and_read():
        while len(faults) < 3:
            source[:] = value = bytes(pattern[len(rounds) * 61 :][:SIZE])
            claim.write(0, source, timeout=PATIENT)
            claim.read_into(0, target, timeout=PATIENT)
            rounds.append(bytes(target) == value)

    with ThreadPoolExecutor() as threads:
        moving = threads.submit(write_and_read)
        try:
            for _ in range(3):
                wait_until(lambda: is_mapped(pool, "callers-own") or moving.done(), PATIENT)
                faults_round = len(rounds)
                wait_until(lambda since=faults_round: len(rounds) > since + 1 or moving.done(), PATIENT)
                if fault == "kills":
                    pool.devices[0].restart()
                else:
                    own.madvise(mmap.MADV_REMOVE, 2 * SIZE, SIZE)
                    time.sleep(0.05)
                    os.posix_fallocate(file, 0, 3 * SIZE)
                faults.append(fault)
        finally:
            faults += [None] * 3
        moving.result()
    os.close(file)
    assert all(rounds)


def test_a_write_from_the_lost_past_is_noticed(pool):
    worker = pool.connect(0)
    claim = worker.claim(BLOCKS)
    buffer = mapped_buffer(pool, worker, claim)
    with lost_past(pool):
        claim.write(0, buffer, timeout=PATIENT)
    with pytest.raises(tenure.Fenced):
        claim.read_into(0, buffer, timeout=PATIENT)
