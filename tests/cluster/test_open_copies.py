"""Open bugs in copied and doubled machines. Each test asks for the right behaviour, and so fails."""

import sys

import pytest

from harness import run

pytestmark = pytest.mark.release_only

# _Fork runs no handlers, so the library can no more tell than in a copy of a virtual machine.
CLONE = """
import ctypes, os, sys, tenure
reserve = tenure.connect(sys.argv[1], head=0).reserve(64)
copy = ctypes.PyDLL(None)._Fork()
os.write(1, b"%d\\n" % reserve.take().blocks[0])
if copy:
    os.waitpid(copy, 0)
os._exit(0)
"""


@pytest.mark.xfail(reason="a take asks nobody, and both copies have the same memory", raises=AssertionError)
def test_the_two_copies_of_a_cloned_worker_take_different_blocks(configure):
    cluster = configure(transport="tcp").start()
    first, second = run(sys.executable, "-c", CLONE, cluster.dir).stdout.split()
    assert first != second
