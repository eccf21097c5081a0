"""In a full pool, shared values go coldest first, whichever host holds them."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOCK, wait_until
from sharing import start_sharing
from values import KIB, value_of
from wiretap import Wiretap

BLOCKS = 96
PAGE = 256 * KIB
PAGES = BLOCKS * BLOCK // PAGE  # in the pool


@pytest.fixture
def cluster(configure):
    return start_sharing(configure(hosts=3, devices=2, size=f"{BLOCKS * 2}MiB", transport="tcp"))


def keys_of(name, count):
    return [f"{name}-{number}" for number in range(count)]


def use(cache, keys):
    """Sets those that miss, and returns how many hit."""
    values = cache.get_many(keys)
    assert all(value in (None, value_of(key, PAGE)) for key, value in zip(keys, values, strict=True))
    for key, value in zip(keys, values, strict=True):
        if value is None:
            cache.set(key, value_of(key, PAGE))
    return len(keys) - values.count(None)


def flood(cache, seconds):
    """About a tenth of the pool a second."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        cache.set(str(time.monotonic_ns()), bytes(PAGE))
        time.sleep(10 / PAGES)


def test_idle_hosts_give_up_dead_values_but_keep_those_that_others_read(cluster, open_cache):
    busy, *idle = (open_cache(cluster, head, shared=True) for head in range(3))
    dead = [keys_of(f"dead-{head}", PAGES // 3) for head in range(2)]
    for cache, keys in zip(idle, dead, strict=True):
        assert use(cache, keys) == 0
    read = [*itertools.chain(*dead)][::8]  # one in each block
    live = keys_of("live", PAGES * 3 // 4)

    def all_hit():
        for first in range(0, len(live), 32):
            assert use(busy, read) == len(read)
            use(busy, live[first : first + 32])
        return all(busy.exists_many(live))

    wait_until(all_hit, timeout=120)
    assert [*itertools.chain(*(cache.where_many(read) for cache in idle))].count(0) == 0

    # A host that has given up its share has it back once it uses it.
    again = keys_of("again", PAGES // 3 * 9 // 10)
    wait_until(lambda: use(idle[0], again) == len(again), timeout=120)


def test_a_private_cache_keeps_its_share_however_cold(cluster, open_cache):
    busy, idle = (open_cache(cluster, head, shared=True) for head in range(2))
    private, keys = open_cache(cluster, 2), keys_of("cold", PAGES // 4)
    assert use(private, keys) == use(idle, keys) == 0
    wait_until(lambda: flood(busy, 1) or not any(idle.exists_many(keys)), timeout=120)
    assert all(private.exists_many(keys))


@pytest.mark.parametrize("limit", ["quota", "capacity"])
def test_nothing_is_given_up_for_a_host_at_its_own_limit(cluster, open_cache, limit):
    if limit == "quota":
        cluster.tenure("quota", 0, "16MiB")
    busy = open_cache(cluster, 0, shared=True, capacity=8 * BLOCK if limit == "capacity" else None)
    idle, keys = open_cache(cluster, 1, shared=True), keys_of("cold", PAGES // 2)
    assert use(idle, keys) == 0
    wait_until(lambda: flood(busy, 0.5) or busy.stats().evictions > 0)
    flood(busy, 3)
    assert all(idle.exists_many(keys))


@pytest.mark.parametrize("owes", [False, True])
def test_values_that_are_being_moved_stay_deleted_and_clears_succeed(cluster, open_cache, owes):
    busy, idle, other = (open_cache(cluster, head, shared=True) for head in range(3))
    kept = keys_of("kept", PAGES * (6 if owes else 3) // 8)
    cleared = open_cache(cluster, 1, namespace="cleared", shared=True)
    for first in range(0, len(kept), 8):
        assert use(idle, kept[first : first + 8]) == use(cleared, kept[first : first + 1]) == 0
    read, deleted = kept[::4], []

    def has_shrunk():
        assert use(other, read) == len(read)
        assert all(cleared.touch_many(kept[::8]))
        flood(busy, 0.3)
        if len(read) > 32:
            deleted.append(read.pop(len(deleted) * 7 % len(read)))
            assert [idle, other][len(deleted) % 2].delete(deleted[-1]) is True
        assert not any(other.exists_many(deleted))
        return idle.stats().claimed_bytes < (BLOCKS * 2 // 5 if owes else BLOCKS // 4) * BLOCK

    wait_until(has_shrunk, timeout=120)
    with ThreadPoolExecutor() as threads:
        threads.submit(flood, busy, 2)
        assert open_cache(cluster, 2, namespace="cleared", shared=True).clear()
    assert not any(cleared.exists_many(kept))


def test_an_old_clear_makes_no_request_cost_hot_values(cluster, open_cache):
    cache, keys = open_cache(cluster, 0, shared=True), keys_of("page", PAGES)
    use(cache, keys)
    assert open_cache(cluster, 0, namespace="other", shared=True).clear()
    hot = list(itertools.compress(keys[::4], cache.touch_many(keys[::4])))  # two in each block
    time.sleep(3)  # a clear keeps values from moving for 2 s
    cluster.connect(1).claim(4, wait=True, timeout=60)
    assert len(hot) > PAGES // 8
    assert all(cache.exists_many(hot))


def test_a_value_that_cannot_fit_costs_no_other_member_a_value(cluster, open_cache):
    idle, busy = open_cache(cluster, 0, shared=True), open_cache(cluster, 1, shared=True, timeout=1)
    keys, large = keys_of("cold", PAGES // 4), [bytes(BLOCK)] * (BLOCKS * 7 // 8)
    with cluster.connect(2).claim(BLOCKS // 4):
        assert use(idle, keys) == 0
        time.sleep(2)
        for _ in range(5):
            assert not busy.set("large", large)
            for number in range(100):
                busy.set(str(number % 20), bytes(PAGE))
                time.sleep(0.005)
    assert all(idle.exists_many(keys))


def test_a_cold_member_gives_up_its_gaps_once_clears_have_ended(cluster, open_cache):
    busy, idle = (open_cache(cluster, head, shared=True) for head in range(2))
    other, keys = open_cache(cluster, 0, namespace="other", shared=True), keys_of("cold", PAGES * 3 // 8)
    assert use(idle, keys) == 0
    read = keys[::8]

    def use_pool():
        assert all(busy.touch_many(read))
        flood(busy, 0.3)

    wait_until(lambda: use_pool() or (other.clear() and not all(idle.exists_many(keys))), timeout=120)
    for _ in range(15):  # no value moves for 2 s after each
        use_pool()
        other.clear()
    wait_until(lambda: use_pool() or idle.stats().claimed_bytes < BLOCKS // 8 * BLOCK, timeout=120)


def test_a_member_that_has_private_values_in_every_block_frees_what_it_evicts(cluster, open_cache):
    busy, idle = (open_cache(cluster, head, shared=True) for head in range(2))
    private, keys = open_cache(cluster, 1), keys_of("cold", PAGES * 5 // 16)
    for first in range(0, len(keys), 6):
        assert use(idle, keys[first : first + 6]) == use(private, [keys[first]]) == 0
    wait_until(lambda: flood(busy, 0.5) or not any(idle.exists_many(keys)), timeout=120)
    wait_until(lambda: flood(busy, 0.5) or gaps_of(idle.stats()) < 2 * BLOCK, timeout=120)
    assert use(private, keys[::6]) == len(keys[::6])


def test_values_that_are_read_as_they_move_hit_and_stay(cluster, open_cache):
    cache, claimer = open_cache(cluster, 0, shared=True), cluster.connect(1)
    keys = keys_of("page", PAGES)
    use(cache, keys)
    hot = list(itertools.compress(keys[::8], cache.touch_many(keys[::8])))
    buffers, claims, missed = [bytearray(PAGE) for _ in hot], [], set()
    with ThreadPoolExecutor() as threads:
        claiming = threads.submit(
            lambda: [claims.append(claimer.claim(6, wait=True, timeout=60)) for _ in range(5)]
        )
        while not claiming.done():
            sizes = cache.get_many_into(hot, buffers)
            missed |= {key for key, size in zip(hot, sizes, strict=True) if size is None}
    assert len(claims) == 5 and len(hot) > PAGES // 16
    assert not missed
    assert use(cache, hot) == len(hot)


def gaps_of(stats):
    return stats.claimed_bytes - stats.value_bytes


def test_a_cold_member_keeps_values_whose_blocks_it_could_not_free(cluster, open_cache):
    busy, idle = (open_cache(cluster, head, shared=True) for head in range(2))
    private, keys = open_cache(cluster, 1, namespace="private"), keys_of("cold", PAGES * 3 // 8)
    for first in range(0, len(keys), 4):
        assert use(idle, keys[first : first + 4]) == use(private, keys[first : first + 1]) == 0
    before = idle.stats()
    wait_until(lambda: flood(busy, 1) or not all(idle.exists_many(keys)), timeout=120)
    flood(busy, 5)
    assert gaps_of(idle.stats()) <= gaps_of(before) + 5 * BLOCK


def test_a_cache_on_a_slow_link_pays_a_request_once(configure, open_cache):
    cluster = configure(hosts=2, size="512MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        cache = open_cache(start_sharing(cluster), 0, shared=True)
        keys = keys_of("page", 256 * BLOCK // PAGE)
        cache.set_many((key, bytes(PAGE)) for key in keys)
        cache.touch_many(keys[::2])
        before = cache.stats()
        with tap.condition("slow", "worker", head=0):
            cluster.connect(1).claim(64, wait=True, timeout=60)
        wait_until(lambda: gaps_of(cache.stats()) <= gaps_of(before) + 8 * BLOCK)
