"""A member gives up room only for what another has lacked, and that one gets it."""

import contextlib
import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import BLOCK, native_env, wait_until
from releases import PREVIOUS, build
from sharing import start_sharing
from values import KIB

BLOCKS = 96
PAGE = bytes(256 * KIB)
IN_BLOCK = BLOCK // len(PAGE)
MIXES = [pytest.mark.release_only, pytest.mark.timeout(1800)]  # it may have to build that release


@pytest.fixture
def cluster(configure):
    return start_sharing(configure(hosts=3, devices=2, size=f"{BLOCKS * 2}MiB", transport="tcp"))


def fill(cache, name, blocks):
    keys = [f"{name}-{number}" for number in range(blocks * IN_BLOCK)]
    assert all(cache.set(key, PAGE) for key in keys)
    return keys


def flood(cache, seconds, pause=0.025):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        cache.set(str(time.monotonic_ns()), PAGE)
        time.sleep(pause)


def blocks_of(cache):
    return cache.stats().claimed_bytes // BLOCK


def test_the_gaps_of_a_clear_go_to_a_member_that_is_short(cluster, open_cache):
    busy = open_cache(cluster, 0, shared=True)
    idle = open_cache(cluster, 1, namespace="kept", shared=True)
    cleared, kept = open_cache(cluster, 1, namespace="old", shared=True), []
    cluster.tenure("namespace", "set", "kept", "--floor", "16MiB")
    for block in range(BLOCKS // 3):
        kept.append(f"kept-{block}")
        assert idle.set(kept[-1], PAGE)
        assert all(cleared.set(f"{block}-{number}", PAGE) for number in range(IN_BLOCK - 1))
    assert cleared.clear()
    fill(busy, "first", BLOCKS * 2 // 3)
    wait_until(lambda: flood(busy, 0.3) or blocks_of(busy) >= BLOCKS - len(kept) // IN_BLOCK - 2, timeout=60)
    assert all(idle.exists_many(kept))


@pytest.fixture(params=[None, pytest.param(0, marks=MIXES), pytest.param(1, marks=MIXES)])
def old_keeper(request, cluster):
    """On that head, one of the previous release. Yields its process id."""
    if request.param is None:
        yield None
        return
    argv = [build(PREVIOUS) / "bin" / "tenure", "cache", "--head", str(request.param), "--dir", cluster.dir]
    with subprocess.Popen(argv, env=native_env()) as keeper:
        try:
            wait_until((cluster.runtime / f"host-{request.param}.cache.sock").exists)
            yield keeper.pid
        finally:
            keeper.kill()


def test_a_writer_that_turns_over_its_own_values_asks_for_no_more_than_its_limit_leaves(
    cluster, old_keeper, open_cache
):
    idle = open_cache(cluster, 1, shared=True)
    busy = open_cache(cluster, 0, namespace="limited", shared=True)
    held, more = BLOCKS * 5 // 8, 4  # the first is above its share, so the managers take nothing for it
    cluster.tenure("namespace", "set", "limited", "--limit", f"{(held + more) * 2}MiB")
    keys = fill(idle, "cold", BLOCKS - held)
    time.sleep(2)
    fill(busy, "first", held)
    wait_until(lambda: flood(busy, 0.3, pause=0) or blocks_of(busy) >= held + more, timeout=60)
    flood(busy, 2, pause=0)
    assert idle.exists_many(keys).count(False) <= 2 * more * IN_BLOCK
    assert old_keeper in (None, busy.stats().keeper_pid, idle.stats().keeper_pid)


def test_the_managers_take_no_more_for_a_newcomer_than_its_limit_can_fill(configure, open_cache):
    cluster, limit = start_sharing(configure(hosts=3, size="512MiB", transport="tcp")), 24
    cluster.tenure("namespace", "set", "limited", "--limit", f"{limit * 2}MiB")
    others = [open_cache(cluster, head, shared=True) for head in (1, 2)]
    for head, cache in enumerate(others):
        fill(cache, head, 128)
    time.sleep(3)
    busy, batches = open_cache(cluster, 0, namespace="limited", shared=True), itertools.count()

    def has_turned_over():
        busy.set_many((f"{next(batches)}", PAGE) for _ in range(4 * IN_BLOCK))
        return blocks_of(busy) >= limit and busy.stats().evictions > limit * IN_BLOCK

    while not has_turned_over():
        pass
    time.sleep(2)
    assert 256 - sum(map(blocks_of, others)) <= limit * 3 // 2


def test_a_writer_asks_for_no_room_that_other_hosts_have_of_its_limit(cluster, open_cache):
    idle, busy = (open_cache(cluster, head, shared=True) for head in (1, 0))
    limited = [open_cache(cluster, head, namespace="limited", shared=True) for head in (0, 2)]
    cluster.tenure("namespace", "set", "limited", "--limit", f"{BLOCKS // 4 * 2}MiB")
    keys = fill(idle, "cold", BLOCKS // 4)
    time.sleep(2)
    fill(limited[1], "first", BLOCKS // 4)
    fill(busy, "warm", BLOCKS // 2)
    fill(limited[0], "second", BLOCKS // 8)
    flood(limited[0], 2)
    assert all(idle.exists_many(keys))


def test_a_waiting_job_gets_none_of_the_room_that_members_would_give_each_other(cluster, open_cache):
    busy, idle = (open_cache(cluster, head, shared=True) for head in range(2))
    job, done = cluster.connect(2), threading.Event()
    claims = [job.claim(1) for _ in range(BLOCKS // 3)]
    keys = fill(idle, "cold", BLOCKS // 3)
    warm = fill(busy, "first", BLOCKS // 3)

    def train():
        while not done.is_set():
            with contextlib.suppress(tenure.Error):
                claims.append(job.claim(1, wait=True, timeout=1))

    with ThreadPoolExecutor() as threads:
        threads.submit(train)
        try:
            time.sleep(2)
            busy.touch_many(warm)
            flood(busy, 5)
        finally:
            done.set()
    assert len(claims) <= BLOCKS * 3 // 8
    wait_until(lambda: flood(busy, 0.5) or not any(idle.exists_many(keys)), timeout=120)
