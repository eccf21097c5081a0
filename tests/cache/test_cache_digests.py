"""Values whose digests are computed while they move, and those that version 0.4.0 hashed whole."""

import os
import random
import signal

import pytest

from harness import is_running, wait_until
from releases import V0_4, build, programs_of, upgrade_at_once, upgrade_by_way_of_previous
from values import KIB, MIB, program

SIZES = [0, 447, 448, 449, 64 * KIB, 64 * KIB + 1, 643 * KIB, 3 * MIB + 5, 17 * MIB + 28]


def value(size):
    return random.Random(size).randbytes(size)


def cut_up(data, rng):
    cuts = sorted(rng.randint(0, len(data)) for _ in range(rng.choice([1, 7, 500])))
    return [memoryview(data)[start:end] for start, end in zip([0, *cuts], [*cuts, len(data)], strict=True)]


def test_a_value_hits_however_its_setter_and_its_getter_cut_it(one_cluster, open_cache):
    cache, rng = open_cache(one_cluster), random.Random(1)
    keys, values = [*map(str, SIZES)], [*map(value, SIZES)]
    for _ in range(3):
        assert all(cache.set_many((key, cut_up(data, rng)) for key, data in zip(keys, values, strict=True)))
        buffers = [*map(bytearray, SIZES)]
        assert cache.get_many_into(keys, [cut_up(buffer, rng) for buffer in buffers]) == SIZES
        assert buffers == values == [*map(cache.get, keys)]
    assert (cache.stats().hits, cache.stats().misses) == (6 * len(SIZES), 0)


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.parametrize("steps", [upgrade_at_once, upgrade_by_way_of_previous])
def test_values_that_0_4_0_stored_hit(configure, open_cache, steps):
    with programs_of(build(V0_4)):
        cluster = configure(hosts=1).start()
    source = f"""
import random
cache = Cache(sys.argv[1], 0, timeout=30)
assert all(cache.set(str(size), random.Random(size).randbytes(size)) for size in {SIZES})
print(cache.stats().keeper_pid)"""
    with program(source, cluster.dir, release=V0_4) as user:
        keeper = int(user.stdout.read())
    os.kill(keeper, signal.SIGTERM)
    wait_until(lambda: not is_running(keeper))
    for _ in steps(cluster):
        cluster.wait_attached()
    cache = open_cache(cluster)
    assert all(cache.get(str(size)) == value(size) for size in SIZES)
