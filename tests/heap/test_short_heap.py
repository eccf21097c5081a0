"""A worker whose heap cannot grow fails calls, and loses nothing."""

import sys

import pytest

from harness import BUILD, ROOT, run

pytestmark = pytest.mark.release_only  # a sanitizer has a malloc of its own


@pytest.mark.parametrize("lasts", [0, 1])
@pytest.mark.parametrize("way", ["Blocking", "Asynchronous", "C"])
def test_any_allocation_may_fail(configure, transport, way, lasts):
    cluster = configure(hosts=1, size="2GiB", transport=transport).start()
    program, case = BUILD / "test/short_heap_test", f"--gtest_filter=*/ShortHeap.{way}/{lasts}"
    assert (
        "[  PASSED  ] 1 test" in run(program, case, env={"TENURE_DIR": str(cluster.dir)}, timeout=300).stdout
    )
    cluster.audit()


@pytest.mark.parametrize("lasts", [0, 1])
@pytest.mark.parametrize("way", ["blocking", "asyncio"])
def test_any_allocation_may_fail_in_python(configure, way, lasts):
    cluster = configure(hosts=1, size="2GiB").start()
    script, env = ROOT / "tests/heap/python_calls.py", {"LD_PRELOAD": str(BUILD / "test/libshort_heap.so")}
    assert int(run(sys.executable, script, cluster.dir, way, lasts, env=env, timeout=300).stdout) > 100
    cluster.audit()


def test_the_programs_new_handler_is_kept(one_cluster):
    env = {"TENURE_DIR": str(one_cluster.dir)}
    assert (
        "[  PASSED  ] 1 test"
        in run(BUILD / "test/short_heap_test", "--gtest_filter=NewHandler.*", env=env).stdout
    )


WITH_NO_HEAP_LEFT = """
import ctypes, os, resource, sys, tenure
libc = ctypes.CDLL(None)
libc.mallopt(-8, 1)  # M_ARENA_MAX, or the worker's thread would have room of its own
worker, limit, lowered = tenure.connect(sys.argv[1], head=0), getattr(resource, sys.argv[2]), int(sys.argv[3])
first, last, large = worker.claim(1), worker.claim(1), [worker.claim(1000) for _ in range(int(sys.argv[4]))]
first.write(0, b"kept")
resource.setrlimit(limit, (1 if lowered else 1 << 30, resource.RLIM_INFINITY))
for size in (1 << 16, 1 << 10):
    while libc.malloc(size):
        pass
try:
    worker.claim(65536)
except (tenure.Unavailable, MemoryError):
    os.write(1, b"refused")
del large
assert last.release()
resource.setrlimit(limit, (resource.RLIM_INFINITY,) * 2)
assert first.read(0, 4) == b"kept"
rest = [worker.claim(blocks, wait=True) for blocks in (65536, 65535)]
"""


@pytest.mark.parametrize("thousands_dropped", [0, 60])
@pytest.mark.parametrize("lowered", [0, 1])
@pytest.mark.parametrize("limit", ["RLIMIT_AS", "RLIMIT_DATA"])
def test_a_failed_allocation_fails_the_call_and_not_the_process(configure, limit, lowered, thousands_dropped):
    cluster = configure(hosts=1, size="256GiB", transport="tcp").start()
    done = run(sys.executable, "-c", WITH_NO_HEAP_LEFT, cluster.dir, limit, lowered, thousands_dropped)
    assert done.stdout == "refused" or thousands_dropped
    cluster.audit()
