"""Programs and keepers of version 0.3.0 share a host's cache with those of this one."""

import os
import signal

import pytest
from keepers import stop_keeper
from values import MIB, program

from harness import is_running, wait_until

pytestmark = [pytest.mark.release_only, pytest.mark.timeout(1800)]  # the first may have to build that release


def test_values_outlast_a_keeper_of_the_last_release_between_two_of_this(configure, open_cache):
    cluster = configure(hosts=1).start()
    cache = open_cache(cluster)
    keys = [f"page-{number}" for number in range(100)]
    cache.set_many((key, bytes(4096)) for key in [*keys, "counter"])
    stop_keeper(cache)()
    source = """
cache = Cache(sys.argv[1], 0, timeout=30)
for turn in range(300):
    cache.set("counter", b"x" * (1 + turn % 7))
    cache.set(f"turn-{turn}", b"x")
print(cache.stats().keeper_pid)"""
    with program(source, cluster.dir, release="ce9eb04") as user:
        keeper = int(user.stdout.read())
    os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: not is_running(keeper))
    assert sum(open_cache(cluster).exists_many(keys)) == len(keys)


def test_a_program_of_the_last_release_shrinks_a_namespace_to_its_capacity(one_cluster, open_cache):
    watcher, first = open_cache(one_cluster), open_cache(one_cluster, capacity=32 * MIB)
    first.set_many((str(number), bytes(MIB)) for number in range(32))
    first.close()
    source = "cache = Cache(sys.argv[1], 0, capacity=8 << 20)\ninput('ready\\n')"
    with program(source, one_cluster.dir, release="ce9eb04") as user:
        user.stdout.readline()
        wait_until(lambda: watcher.stats().value_bytes == 8 * MIB)
