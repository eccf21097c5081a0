"""Memory that passes from owner to owner, on a running cluster."""

import os
import random
import subprocess
import threading
from pathlib import Path

import pytest

import tenure
from harness import BLOCK, wait_until


def scribble(worker, seed, stop, failures):
    """Writes pieces of any size anywhere in fresh claims, and finds in them only what it wrote."""
    chance = random.Random(seed)
    try:
        while not stop.is_set():
            with worker.claim(2, timeout=100) as claim:
                expected = bytearray(claim.size)
                for _ in range(chance.randrange(1, 6)):
                    offset = chance.randrange(claim.size)
                    size = min(1 + chance.getrandbits(chance.randrange(23)), claim.size - offset)
                    expected[offset : offset + size] = data = bytes([chance.randrange(1, 256)]) * size
                    claim.write(offset, data, timeout=100)
                assert claim.read(0, claim.size, timeout=100) == expected
    except BaseException as error:
        failures.append(error)


def scribble_through_kills(cluster, kills):
    stop, failures = threading.Event(), []
    threads = [
        threading.Thread(target=scribble, args=[cluster.connect(seed % 2), seed, stop, failures])
        for seed in range(4)
    ]
    witness = cluster.connect(0)
    for thread in threads:
        thread.start()
    try:
        for _ in range(kills):
            stop.wait(0.15)
            cluster.devices[0].restart()
            witness.claim(timeout=100).release(timeout=100)
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    assert failures == []


def test_partial_and_unaligned_writes_show_no_other_owners_bytes_through_kills(daemons):
    scribble_through_kills(daemons, 8)
    daemons.audit()


def test_a_device_that_counts_its_memory_while_it_serves_loses_none_through_kills(configure):
    cluster = configure().start()
    ballast, data = cluster.connect().claim(80), os.urandom(BLOCK)
    for block in range(80):
        ballast.write(block * BLOCK, data, timeout=100)
    scribble_through_kills(cluster, 4)
    assert all(ballast.read(block * BLOCK, BLOCK, timeout=100) == data for block in range(80))
    ballast.release()
    wait_until(lambda: cluster.status()["devices"][0]["backing_used"] == 0, what="nothing counts as used")


def test_released_memory_goes_back_to_the_system(configure):
    cluster = configure().start()
    memory = cluster.devices[0].memory
    with cluster.connect().claim(64) as claim:
        claim.write(0, os.urandom(claim.size), timeout=100)
        full = memory.stat().st_blocks * 512
    wait_until(lambda: memory.stat().st_blocks * 512 <= full - 56 * BLOCK, what="the memory goes back")


@pytest.fixture
def huge_pages(tmp_path):
    """A hugetlbfs of 128 MiB, which is mounted in a namespace of its own and goes with it."""
    free = Path("/sys/kernel/mm/hugepages/hugepages-2048kB/free_hugepages")
    if os.geteuid() != 0 or not free.exists() or int(free.read_text()) < 64:
        pytest.skip("it takes root, and 64 free huge pages of 2 MiB")
    script = 'mount -t hugetlbfs -o pagesize=2M,size=128M none "$0" && echo mounted && exec cat'
    (folder := tmp_path / "huge").mkdir()
    argv = ["unshare", "--mount", "sh", "-c", script, folder]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        assert keeper.stdout.readline() == b"mounted\n"
        yield Path(f"/proc/{keeper.pid}/root{folder}")


def test_memory_on_hugetlbfs(huge_pages, configure):
    cluster = configure(size="1GiB")
    cluster.set_config("device", 0, threads=2, memory=str(huge_pages / "memory"))
    scribble_through_kills(cluster.start(), 3)
    hog, data = cluster.connect(0).claim(100), os.urandom(BLOCK)
    with pytest.raises(tenure.Unavailable, match="memory"):
        for block in range(100):
            hog.write(block * BLOCK, data)
    assert block > 30
    cluster.devices[0].restart()
    assert hog.read((block - 1) * BLOCK, BLOCK) == data
    hog.release_blocks(hog.blocks[1:])
    wait_until(lambda: os.statvfs(huge_pages).f_bavail > 30, what="the huge pages go back")
    hog.give(1, "kept")
    assert cluster.connect(1).accept("kept").read(0, BLOCK) == data
    cluster.devices[0].stop()
