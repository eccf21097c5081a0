"""Shared buffers beside forks, closed mappings and changing CPU sets."""

import ctypes
import os
import tempfile
from pathlib import Path

import numpy as np
import pytest
from test_shared_buffers import BLOCKS, PATIENT, SIZE, is_mapped, map_it, new_file, pytestmark  # noqa: F401

from harness import wait_until, watch
from values import spawn_user


def test_a_mapping_that_is_shared_through_an_array_cannot_be_closed(configure):
    pool = configure().start()
    worker, (file, mapping) = pool.connect(), new_file(SIZE)
    claim, array = worker.claim(BLOCKS), np.ndarray(SIZE, np.uint8, buffer=mapping)
    worker.share_memory(file, memoryview(array[:]))
    map_it(pool, lambda: claim.write(0, array, timeout=PATIENT), "callers-own")
    with pytest.raises(BufferError):
        mapping.close()


def test_memory_that_could_be_unmapped_unseen_stays_ordinary(configure):
    pool = configure().start()
    worker, (file, mapping) = pool.connect(), new_file(SIZE)
    claim = worker.claim(BLOCKS)
    unowned = (ctypes.c_char * SIZE).from_address(np.frombuffer(mapping, np.uint8).ctypes.data)
    worker.share_memory(file, unowned)
    assert not watch(lambda: claim.write(0, unowned, timeout=PATIENT) or is_mapped(pool, "callers-own"), 1)


def test_a_forked_child_reads_into_shared_memory_but_not_into_its_parents_buffer(configure, open_cache):
    pool = configure().start()
    assert open_cache(pool).set("key", b"child")
    user = spawn_user(pool)
    assert user.execute(f"""
import mmap
file = os.memfd_create("shared")
os.truncate(file, 4096)
private, shared = cache.buffer(5), mmap.mmap(file, 4096)
cache.share_memory(file, shared)
if (child := os.fork()) == 0:
    try:
        claim = tenure.connect({str(pool.dir)!r}, 0).claim()
        cache.get_into("key", shared)
        for call, where in (cache.get_into, "key"), (claim.read_into, 0):
            try:
                call(where, private)
            except tenure.Unavailable as error:
                shared[5] += "share_memory" in str(error)
    finally:
        os._exit(0)
os.waitpid(child, 0)
result = bytes(private), shared[:6]
""") == (bytes(5), b"child\2")


@pytest.fixture
def confined(configure):
    """A pool, a worker with a `claim` and a `buffer`, and a function that sets that worker's CPU set."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        pytest.skip("it needs two cores")
    try:
        parent = Path("/sys/fs/cgroup/cpuset" + Path("/proc/self/cpuset").read_text().strip())
        group = Path(tempfile.mkdtemp(dir=parent))
    except OSError:
        pytest.skip("it needs the right to make a CPU set, of version 1")

    def give(count):
        (group / "cpuset.cpus").write_text(",".join(map(str, cores[:count])))

    (group / "cpuset.mems").write_text((parent / "cpuset.mems").read_text())
    give(len(cores))
    pool = configure().start()
    worker = pool.spawn_worker()
    try:
        (group / "cgroup.procs").write_text(str(worker.pid))
        worker.execute("import os; os.sched_setaffinity(0, range(1024))")  # as if it had never been given one
        worker.execute(f"claim, buffer = worker.claim({BLOCKS}), worker.buffer({SIZE})")
        yield pool, worker, give
    finally:
        worker.kill()
        wait_until(lambda: not (group / "tasks").read_text())
        group.rmdir()


WRITE = f"claim.write(0, buffer, timeout={PATIENT})"


def test_a_thread_that_has_used_a_buffer_follows_its_growing_cpu_set(confined):
    _, worker, give = confined
    give(1)
    worker.execute(f"for _ in range(5): {WRITE}")
    give(2)
    assert worker.execute("result = len(os.sched_getaffinity(0))") == 2


def test_a_device_that_is_no_longer_within_the_workers_cpu_set_loses_the_buffer(confined):
    pool, worker, give = confined
    map_it(pool, lambda: worker.execute(WRITE))
    give(1)
    wait_until(lambda: [worker.execute(WRITE), not is_mapped(pool)][1])
