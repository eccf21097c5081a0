"""A worker whose process is at a limit of the system's."""

import sys

import pytest

from harness import run

pytestmark = pytest.mark.release_only  # a sanitizer needs address space of its own

NO_ADDRESS_SPACE_LEFT = """
import ctypes, resource, sys, tenure
libc = ctypes.CDLL(None)
libc.mallopt(-2, 64 << 20)  # M_TOP_PAD, so that the heap outlasts the mappings
libc.mallopt(-8, 1)  # M_ARENA_MAX
worker, held = tenure.connect(sys.argv[1], head=0), [bytes(100_000) for _ in range(20)]
held = [worker.claim(1)]
held[0].write(0, b"kept")
resource.setrlimit(resource.RLIMIT_AS, (0, resource.RLIM_INFINITY))
try:
    while len(held) < 5000:
        held.append(worker.claim(1))
except tenure.Unavailable as error:
    print(error)
resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
assert worker.claim(1).release() and held[0].read(0, 4) == b"kept"
"""


def test_a_failed_mmap_fails_the_call_and_not_the_process(configure):
    cluster = configure(hosts=1, size="16GiB", transport="tcp").start()
    assert "cannot map memory" in run(sys.executable, "-c", NO_ADDRESS_SPACE_LEFT, cluster.dir).stdout
