"""Users and keepers whose containers have monotonic clocks of their own."""

import os
import sys

import pytest

from clocks import with_clock_ahead
from harness import run
from values import MIB

SET = """
import sys
from tenure.cache import Cache
with Cache(sys.argv[1], 0, capacity=8 << 20, timeout=20) as cache:
    assert all(cache.set(key, bytes(1 << 20)) for key in sys.argv[2])
"""


@pytest.mark.parametrize("seconds", [-30, 100_000])
def test_the_value_that_was_used_longest_ago_goes_first(one_cluster, open_cache, seconds):
    def set_apart(keys):
        run(*with_clock_ahead(seconds), sys.executable, "-c", SET, one_cluster.dir, keys, env=os.environ)

    def present():
        return "".join(key for key in "abcdefghijklmnopqrst" if key in cache)

    cache = open_cache(one_cluster, capacity=8 * MIB)
    assert all(cache.set(key, bytes(MIB)) for key in "abcdefgh")
    set_apart("ijkl")
    assert present() == "efghijkl"
    assert all(cache.set(key, bytes(MIB)) for key in "mnopqr")
    assert present() == "klmnopqr"
