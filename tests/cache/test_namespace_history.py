"""Members write under a limit, a floor and a greatest age while faults strike."""

import contextlib
import itertools
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOCK, wait_until, watch
from keepers import keeper_paused, restart_keeper
from sharing import WAITS_FOR_HOLDERS, start_members
from values import KIB

pytestmark = [pytest.mark.long, pytest.mark.timeout(600)]

HOSTS, LIMIT, AGE = 4, 24 * BLOCK, 1.0
PAGE = bytes(128 * KIB)


@contextlib.contextmanager
def each_second(turns, step, *arguments):
    """A thread for each set of arguments, which also gets the number of its turn."""
    stops = threading.Event()

    def repeat(*own):
        for turn in itertools.count():
            if stops.wait(1 / turns):
                return
            step(turn, *own)

    with ThreadPoolExecutor(HOSTS) as threads:
        running = [threads.submit(repeat, *own) for own in zip(*arguments, strict=True)]
        try:
            yield
        finally:
            stops.set()
    for thread in running:
        thread.result()


def start(configure, *rules, **shape):
    cluster = start_members(configure, **{"hosts": HOSTS, "size": "768MiB", **shape})
    for name, option, value in rules:
        cluster.tenure("namespace", "set", name, option, value, "--timeout", "60s")
    return cluster


def test_a_limit_and_an_age_hold_through_fences_and_lost_memory(configure, open_cache):
    cluster = start(configure, ("bounded", "--limit", LIMIT), ("brief", "--max-age", AGE), devices=6)
    bounded, brief = (
        [open_cache(cluster, head, 2, shared=True, namespace=name) for head in range(HOSTS)]
        for name in ("bounded", "brief")
    )
    stored_at, hits = {}, []

    def use(turn, head):
        bounded[head].set_many((f"{head}-{turn}-{page}", PAGE) for page in range(4))
        brief[head].set(f"{head}-{turn % 200}", struct.pack("<2Q", head, turn))
        stored_at[head, turn] = asked_at = time.monotonic()
        found = brief[head].get_many([f"{other}-{(turn * 7) % 200}" for other in range(HOSTS)])
        hits.extend((struct.unpack("<2Q", value), asked_at) for value in found if value)

    def exceeds_limit():
        listing = cluster.json("namespace", "list")
        (held,) = (row["bytes"] for row in listing["namespaces"] if row["name"] == "bounded")
        return held > LIMIT + HOSTS * BLOCK

    def lose_memory():
        cluster.devices[0].kill()
        cluster.devices[0].wipe_memory()
        cluster.devices[0].start()

    def fence():
        for head in range(1, HOSTS):
            cluster.tenure("fence", head)

    with each_second(50, use, range(HOSTS)):
        for fault in [fence, lose_memory, lambda: restart_keeper(cluster, bounded[1])] * 2:
            fault()
            cluster.wait_attached()
            time.sleep(12)  # for earlier stakes to lapse
            assert not watch(exceeds_limit, 3)
    assert len(hits) > 1000 and max(asked_at - stored_at[name] for name, asked_at in hits) <= AGE


def test_a_limit_is_met_again_when_a_paused_keeper_returns(configure, open_cache):
    cluster = start(configure, ("bounded", "--limit", LIMIT), hosts=2)
    caches = [
        open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace="bounded") for head in (0, 1)
    ]
    count = (LIMIT - 2 * BLOCK) // len(PAGE)
    assert all(caches[0].set(f"old-{number}", PAGE) for number in range(count))
    time.sleep(1.5)
    with keeper_paused(caches[0]):
        time.sleep(11)  # so that its values stop counting
        assert all(caches[1].set(f"new-{number}", PAGE) for number in range(count))
        time.sleep(1)
    wait_until(lambda: sum(cache.stats().value_bytes for cache in caches) <= LIMIT + 2 * BLOCK)
    assert caches[1].stats().values == count


def test_a_fenced_hosts_values_stop_counting_at_once(configure, open_cache):
    cluster = start(configure, ("bounded", "--limit", LIMIT), hosts=3, devices=2)
    idle, fenced, writer = (
        open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace="bounded") for head in range(3)
    )
    keys = [str(number) for number in range(10 * BLOCK // len(PAGE))]
    assert all(idle.set_many((key, PAGE) for key in keys))
    for turn in range(5):
        wait_until(lambda: all(fenced.set_many((f"lost-{key}", PAGE) for key in keys)))
        time.sleep(1.2 + 0.05 * turn)
        cluster.tenure("fence", 1)
        later = [f"later-{key}" for key in keys]
        assert all(writer.set(key, PAGE) for key in later)
        assert all(idle.exists_many(keys)) and all(writer.exists_many(later))
        wait_until(lambda later=later: all(found is not None for found in writer.delete_many(later)))
        cluster.wait_attached(1)


def test_a_floor_protects_what_is_left_once_another_hosts_part_has_gone(configure, open_cache):
    cluster = start(configure, ("kept", "--floor", 16 * BLOCK), hosts=2)
    cluster.tenure("quota", 0, 24 * BLOCK, "--timeout", "60s")
    kept, elsewhere, flood = (
        open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace=name)
        for head, name in ((0, "kept"), (1, "kept"), (0, "flood"))
    )
    keys = [str(number) for number in range(14 * BLOCK // len(PAGE))]
    assert all(kept.set_many((key, PAGE) for key in keys))
    time.sleep(2)
    assert all(elsewhere.set_many((f"newer-{key}", PAGE) for key in keys))
    time.sleep(2)
    cluster.tenure("fence", 1)
    time.sleep(2)
    for _ in range(2):
        assert all(flood.set(str(number), PAGE) for number in range(1000))
        assert all(kept.exists_many(keys))
        restart_keeper(cluster, kept)


@pytest.mark.parametrize("deleter", [0, 1])
def test_a_floor_is_whole_just_after_another_hosts_part_is_deleted(configure, open_cache, deleter):
    cluster = start(configure, ("kept", "--floor", 16 * BLOCK), hosts=2)
    first, second, other = (
        open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace=name)
        for head, name in ((0, "kept"), (1, "kept"), (1, "other"))
    )
    keys = [str(number) for number in range(16 * BLOCK // len(PAGE))]
    for turn in range(4):
        deleted = [f"{turn}-{key}" for key in keys]
        for cache, own in (second, keys), (first, deleted), (other, deleted):
            assert all(cache.set_many((key, PAGE) for key in own))
        time.sleep(1.5 + 0.13 * turn)
        assert all((first, second)[deleter].delete_many(deleted))
        cluster.tenure("extent", "release", "--head", 1, "--size", 14 * BLOCK, "--wait", "30s")
        assert all(second.exists_many(keys))
        assert second.clear() and other.clear()
        restart_keeper(cluster, second)  # or it would stay small for a minute
