"""The known issues of evictions. Only `pytest.fail` counts as the expected failure."""

import contextlib
import functools
import itertools
import time

import pytest

from faults import paused
from harness import BLOCK, wait_until
from releases import PREVIOUS
from values import KIB, program
from wiretap import Wiretap

pytestmark = [pytest.mark.long, pytest.mark.release_only]
known = functools.partial(pytest.mark.xfail, raises=pytest.fail.Exception)

PAGE = bytes(64 * KIB)
IN_BLOCK = BLOCK // len(PAGE)


def fill(cache, blocks):
    """Every other value is hot, and those are returned."""
    keys = [str(number) for number in range(blocks * IN_BLOCK)]
    assert all(cache.set_many(dict.fromkeys(keys, PAGE))) and all(cache.touch_many(keys[::2]))
    return keys[::2]


@known(reason="a cache copies what stays in the blocks that it gives back")
def test_a_host_gets_its_share_within_3_s_from_a_cache_on_a_slow_link(configure, open_cache):
    cluster = configure(hosts=2, size="512MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        fill(open_cache(cluster.start()), 256)
        with tap.condition("slow", "worker", head=0):
            began = time.monotonic()
            cluster.connect(1).claim(115, wait=True, timeout=300)
            if (took := time.monotonic() - began) > 3:
                pytest.fail(f"it took {took:.1f} s")


@known(reason="that library's clear could miss a private value that moves")
@pytest.mark.timeout(1800)  # it may have to build that release
def test_hot_private_values_outlast_a_claim_beside_a_program_of_the_last_release(configure, open_cache):
    cluster = configure(hosts=2, size="64MiB").start()
    hot = fill(cache := open_cache(cluster), 32)
    with program("cache = Cache(sys.argv[1], 0)\ninput('ready\\n')", cluster.dir, release=PREVIOUS) as user:
        assert user.stdout.readline() == "ready\n"
        cluster.connect(1).claim(8, wait=True, timeout=60)
    if lost := cache.exists_many(hot).count(False):
        pytest.fail(f"{lost} are lost")


@known(reason="the keeper gives room on a device until its own probe has gone unanswered")
def test_only_one_hasty_set_fails_when_a_device_falls_silent(configure, open_cache):
    cluster = configure(hosts=1, devices=2, size="64MiB", transport="tcp").start()
    cache, hasty, numbers = open_cache(cluster), open_cache(cluster, timeout=0.05), itertools.count()
    wait_until(lambda: cache.set(str(next(numbers)), bytes(BLOCK)) and cache.stats().evictions > 0)
    stored = []
    for device in cluster.devices:  # one of them has the coldest values
        with paused(device):
            stored.append([hasty.set(str(next(numbers)), PAGE) for _ in range(100)])
        time.sleep(2)
    if (failed := max(each.count(False) for each in stored)) > 1:
        pytest.fail(f"{failed} sets failed")
