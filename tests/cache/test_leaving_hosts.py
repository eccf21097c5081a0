"""A host that leaves gives its blocks to the other members, with their values."""

import contextlib
import fcntl
import itertools
import os
import random
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOCK, is_running, native_env, pause, wait_until, watch
from keepers import keeper_paused, restart_keeper, stop_keeper
from releases import PREVIOUS, V0_5_1, build
from sharing import WAITS_FOR_HOLDERS, start_members, start_sharing, trap_frame, trap_manifest
from values import KIB, spawn_user, value_of
from wiretap import OPS, Link, Trap, Wiretap

ODD = 200_000  # so that values lie across the ends of blocks
SECRET = b"no other host may see this. " * 2000
PARCEL = b"tenure-parcel-"


@pytest.fixture
def member(open_cache):
    return lambda cluster, head, **options: open_cache(
        cluster, head, shared=True, timeout=WAITS_FOR_HOLDERS, **options
    )


@pytest.fixture
def tapped(configure):
    cluster = configure(hosts=3, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        yield start_sharing(cluster), tap


def fill(cache, name, count, size=ODD):
    values = {f"{name}-{number}": value_of(f"{name}-{number}", size) for number in range(count)}
    assert all(cache.set_many(values))
    return values


def missing(cache, values):
    return [key for key, got in zip(values, cache.get_many(values), strict=True) if got != values[key]]


def leave(cluster, head):
    return cluster.json("cache", "leave", "--head", head, "--within", "5m")["cache"]


def mark(cluster, head):
    (cluster.runtime / f"host-{head}.cache.leaving").touch()


def bytes_held_by(cluster, head):
    with (cluster.runtime / f"host-{head}.cache.index").open("rb") as index:
        index.seek(0x51008000)
        blocks = [number for number, word in struct.iter_unpack("<I4xQ8x", index.read(24 * 64)) if word]
    with cluster.connect(head) as worker:
        return b"".join(worker.load(block * BLOCK, BLOCK) for block in blocks)


@pytest.mark.parametrize("devices", [1, 2])
def test_a_lone_drain_in_a_full_pool_loses_no_value_and_stores_none(configure, member, devices):
    cluster = start_members(configure, devices=devices, size="64MiB")
    leaver, *heirs = (member(cluster, head) for head in range(3))
    values = (
        fill(heirs[0], "first", 25) | fill(heirs[1], "second", 25) | fill(leaver, "left", 26 * BLOCK // ODD)
    )
    assert cluster.status()["free"] == 0
    counts = cluster.json("host", "drain", 0)["cache"]
    assert counts["passed_on"] == sum(counts.values()) == len(values) - 50 and not missing(heirs[0], values)
    assert cluster.status()["free"] == 0 and not any(heir.stats().evictions for heir in heirs)
    assert not any(device["rejections"] for device in cluster.status()["devices"])
    cluster.audit()


@contextlib.contextmanager
def gets_go_on(caches, values):
    ended = threading.Event()

    def read(cache, draw):
        while not ended.is_set():
            keys = draw.sample([*values], 4)
            assert all(cache.exists_many(keys)) and not missing(cache, {key: values[key] for key in keys})

    with ThreadPoolExecutor(len(caches)) as pool:
        readers = [pool.submit(read, cache, random.Random(seed)) for seed, cache in enumerate(caches)]
        try:
            yield
        finally:
            ended.set()
        for reader in readers:
            reader.result()


@pytest.mark.parametrize("gap", [0, 0.05, None], ids=["together", "overlapping", "in turn"])
@pytest.mark.parametrize("size", [ODD, 256 * KIB])
def test_gets_hit_at_every_host_while_most_of_them_leave(configure, member, gap, size):
    cluster = start_members(configure, hosts=6, devices=2)
    caches, values = [member(cluster, head) for head in range(6)], {}
    for head, cache in enumerate(caches):
        values |= fill(cache, head, 60, size)

    def leave_later(head):
        time.sleep(head * (gap or 0))
        return leave(cluster, head)

    with gets_go_on(caches, values), ThreadPoolExecutor(1 if gap is None else 4) as pool:
        said = [*pool.map(leave_later, range(4))]
    assert all(counts["passed_on"] == sum(counts.values()) >= 60 for counts in said)
    assert caches[4].stats().values + caches[5].stats().values == len(values)
    cluster.audit()


def test_hosts_that_all_leave_at_once_count_every_value_as_dropped(configure, member):
    cluster = start_members(configure, hosts=4)
    for head in range(4):
        fill(member(cluster, head), head, 20)
    with ThreadPoolExecutor() as pool:
        said = [*pool.map(lambda head: leave(cluster, head), range(4))]
    assert sum(counts["dropped_without_room"] for counts in said) == 80
    wait_until(lambda: cluster.status()["free"] == cluster.status()["total"])


def test_blocks_are_spread_so_that_the_heirs_end_level(configure, member):
    cluster = start_members(configure, hosts=4)
    leaver, *heirs = (member(cluster, head) for head in range(4))
    for count, heir in zip([1, 4, 10], heirs, strict=True):
        fill(heir, f"own-{count}", count, BLOCK)
    fill(leaver, "left", 33, BLOCK)
    leave(cluster, 0)
    assert all(8 <= heir.stats().values <= 24 for heir in heirs)


@pytest.mark.parametrize("restarted", [False, True])
def test_heirs_with_quotas_share_a_host_and_lose_no_value(configure, member, restarted):
    """A restarted keeper has accepted all its blocks as one claim."""
    cluster = start_members(configure, devices=2)
    for head in (1, 2):
        cluster.tenure("quota", head, "30MiB")
    leaver, *heirs = (member(cluster, head) for head in range(3))
    values = fill(leaver, "left", 20 * BLOCK // ODD)
    hot = dict(itertools.islice(values.items(), 0, None, 2))
    assert not missing(leaver, hot)
    if restarted:
        restart_keeper(cluster, leaver)
    counts = leave(cluster, 0)
    assert len(missing(heirs[0], values)) == counts["dropped_without_room"] == 0


def test_heirs_that_have_room_only_together_get_every_value(configure, member):
    cluster = start_members(configure)
    for head in (1, 2):
        cluster.tenure("quota", head, "30MiB")
    leaver, heir, _ = (member(cluster, head) for head in range(3))
    values = fill(leaver, "left", 20 * BLOCK // ODD)
    counts = cluster.json("host", "drain", 0, "--wait", "5m")["cache"]
    assert counts["passed_on"] == sum(counts.values()) == len(values) and not missing(heir, values)


def test_an_heir_at_its_quota_ends_with_the_newest_values_though_each_block_has_old_ones(configure, member):
    cluster = start_members(configure, hosts=2)
    cluster.tenure("quota", 1, "8MiB")
    leaver, heir = member(cluster, 0), member(cluster, 1)
    left, own = ([f"{name}-{number}" for number in range(8)] for name in ("left", "own"))
    for cache, keys in (leaver, left), (heir, own):
        assert all(cache.set(key, bytes(BLOCK // 2)) for key in keys)
        time.sleep(3)  # so that their ages differ by more than any letter takes
    assert all(leaver.get_many(left[::2]))
    cluster.tenure("host", "drain", 0, "--wait", "5m")
    assert [sum(heir.exists_many(keys)) for keys in (left[::2], own, left[1::2])] == [4, 4, 0]


@pytest.mark.parametrize("size", [0, 1000, ODD, 3 * BLOCK])
def test_gets_hit_while_heirs_at_their_quotas_copy_the_values(configure, member, size):
    cluster = start_members(configure, devices=2)
    leaver, *heirs = caches = [member(cluster, head) for head in range(3)]
    for head, heir in enumerate(heirs, 1):
        fill(heir, f"cold-{head}", 24, BLOCK)
        cluster.tenure("quota", head, "48MiB")
    time.sleep(3)  # so that their ages differ by more than any letter takes
    values = fill(leaver, "hot", min(5000, 30 * BLOCK // max(size, 1)), size)
    with gets_go_on(caches, values):
        counts = leave(cluster, 0)
    assert counts["passed_on"] == sum(counts.values()) == len(values) and not missing(heirs[0], values)
    cluster.audit()


@pytest.mark.release_only
def test_a_large_host_with_a_deadline_costs_heirs_at_their_quotas_only_older_values(configure, member):
    cluster = start_members(configure, devices=3)
    leaver, *heirs = (member(cluster, head) for head in range(3))
    keys = [[f"{head}-{number}" for number in range(count)] for head, count in enumerate([700, 400, 400])]
    for head in (1, 2):
        assert all(heirs[head - 1].set(key, bytes(BLOCK)) for key in keys[head])
        cluster.tenure("quota", head, "800MiB")
    time.sleep(3)  # so that their ages differ by more than any letter takes
    assert all(leaver.set(key, bytes(BLOCK)) for key in keys[0])
    assert leave(cluster, 0)["passed_on"] == 700
    logs = [(cluster.runtime / f"host-{head}.cache.log").read_text() for head in range(3)]
    assert not any("as asked" in log for log in logs)
    assert all(heirs[0].exists_many(keys[0])) and sum(heirs[0].exists_many(keys[1] + keys[2])) == 100


@pytest.mark.release_only
def test_heirs_whose_gaps_are_too_short_copy_many_small_values(configure, member):
    """At one value for each parcel, it would take an hour."""
    cluster = start_members(configure)
    caches = [member(cluster, head) for head in range(3)]
    for head in (1, 2, 0):
        keys = [f"{head}-{number}" for number in range(100_000)]
        assert all(caches[head].set_many((key, bytes(1000)) for key in keys))
        cluster.tenure("quota", head, caches[head].stats().claimed_bytes)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    assert all(caches[0].touch_many(keys))
    assert leave(cluster, 0)["passed_on"] == len(keys)


def hold_a_copy(cluster, tap, member):
    """Host 1 has fetched host 0's value, and has yet to store it."""
    leaver, heir, other = (member(cluster, head) for head in range(3))
    fill(heir, "cold", 1, BLOCK)
    cluster.tenure("quota", 1, "2MiB")
    cluster.tenure("quota", 2, 0)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    assert leaver.set("key", SECRET)
    store = trap_frame(tap, "store", SECRET[:64], head=1)
    mark(cluster, 0)
    store.wait()
    return store, heir, other


@pytest.mark.parametrize("fenced", [False, True])
def test_no_copy_brings_back_a_value_whose_delete_succeeded(tapped, member, fenced):
    cluster, tap = tapped
    store, heir, other = hold_a_copy(cluster, tap, member)
    assert other.delete("key") is None
    if fenced:
        cluster.tenure("fence", 1)
        cluster.wait_attached()
    store.let_go()
    wait_until(lambda: other.delete("key") is not None)
    leave(cluster, 0)
    assert (heir.get("key"), other.get("key")) == (None, None)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_an_heirs_next_keeper_copies_what_the_last_could_not(tapped, member, how):
    cluster, tap = tapped
    store, heir, other = hold_a_copy(cluster, tap, member)
    keeper = heir.stats().keeper_pid
    os.kill(keeper, how)
    wait_until(lambda: not is_running(keeper), 60)
    store.let_go()
    assert leave(cluster, 0)["passed_on"] == 1 and other.get("key") == SECRET


@pytest.mark.parametrize("bids_again", [True, False])
def test_a_host_that_chose_its_heir_before_another_left_chooses_again(configure, member, bids_again):
    cluster = configure(hosts=4, transport="tcp")
    with contextlib.closing(Wiretap(cluster)) as tap:
        start_sharing(cluster)
        caches, values = [member(cluster, head) for head in range(4)], []
        for head in (3, 2, 1, 0):
            values.append(fill(caches[head], head, 1, BLOCK))
            cluster.tenure("quota", head, "2MiB")
            time.sleep(3)  # so that their ages differ by more than any letter takes
        proposal = trap_frame(tap, "letter", struct.pack("<2Q", 5, 3))
        mark(cluster, 0)
        proposal.wait()
        with contextlib.ExitStack() as stack:
            with keeper_paused(caches[0]):
                assert leave(cluster, 1)["passed_on"] == 1
                if bids_again:
                    stack.enter_context(keeper_paused(caches[3]))  # or its refusal would meet an old bid
                else:
                    time.sleep(3)  # so that the pause outlasts the time between two values
                proposal.let_go()
                bid = trap_frame(tap, "letter", struct.pack("<Q", 6), head=2)
            bid.wait()
            bid.let_go()
        leave(cluster, 0)
        assert [len(missing(caches[2], each)) for each in values] == [1, 1, 0, 0]


def test_an_heir_at_its_quota_gives_up_only_older_values(configure, member):
    cluster = start_members(configure, hosts=2)
    cluster.tenure("quota", 1, "16MiB")
    leaver, heir, values = member(cluster, 0), member(cluster, 1), []
    for cache, name in [(heir, "coldest"), (leaver, "cold"), (heir, "hot"), (leaver, "hottest")]:
        values.append(fill(cache, name, 4, BLOCK))
        time.sleep(3)  # so that their ages differ by more than any letter takes
    assert leave(cluster, 0)["passed_on"] == 4
    assert [len(missing(heir, each)) for each in values] == [4, 4, 0, 0]


def test_heirs_at_their_quotas_give_up_the_oldest_values_among_them(configure, member):
    cluster = start_members(configure)
    leaver, *heirs = (member(cluster, head) for head in range(3))
    for head in (1, 2):
        cluster.tenure("quota", head, "16MiB")
    for number, heir in enumerate(heirs):
        fill(heir, f"cold-{number}", 4, BLOCK)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    values = fill(heirs[0], "warm-0", 4, BLOCK) | fill(heirs[1], "warm-1", 4, BLOCK)
    values |= fill(leaver, "hot", 7, BLOCK)
    leave(cluster, 0)
    assert not missing(heirs[0], values)


def test_heirs_at_their_quotas_on_several_devices_evict_only_for_what_they_get(configure, member):
    """A device's part of a quota refuses many of the gives at first."""
    cluster = start_members(configure, devices=3, size="1GiB")
    for head in range(3):
        cluster.tenure("quota", head, "96MiB")
    leaver, *heirs = (member(cluster, head) for head in range(3))
    own = fill(heirs[0], 1, 48, BLOCK) | fill(heirs[1], 2, 48, BLOCK)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    left = fill(leaver, 0, 48, BLOCK)
    counts = leave(cluster, 0)
    assert not any("as asked" in (cluster.runtime / f"host-{head}.cache.log").read_text() for head in (1, 2))
    assert counts["passed_on"] == 48 and not missing(heirs[0], left) and len(missing(heirs[0], own)) <= 48


def test_a_drain_counts_its_values_that_another_leaving_host_displaces(configure, member):
    cluster = start_members(configure, hosts=4)
    first, second, heir, silent = (
        member(cluster, head, capacity=blocks * BLOCK) for head, blocks in enumerate([12, 4, 8, 1])
    )
    cold = fill(first, "cold", 12, BLOCK)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    hot = fill(second, "hot", 4, BLOCK) | fill(silent, "own", 1, BLOCK)
    with keeper_paused(silent):  # the drain waits for it
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        wait_until(lambda: heir.stats().values == 8)
        assert leave(cluster, 1)["passed_on"] == 4
    counts = cluster.json("host", "drain", 0, "--wait", "5m")["cache"]
    assert not missing(heir, hot) and len(missing(heir, cold)) == 8
    assert (counts["passed_on"], counts["dropped_without_room"]) == (4, 8)


@pytest.mark.parametrize("size", [ODD, BLOCK])
@pytest.mark.parametrize("full", [[1, 2], [1]], ids=["everywhere", "on one heir"])
def test_a_full_namespace_costs_another_no_value(configure, member, size, full):
    """Where one heir has room for it, it loses none of its own either."""
    cluster = start_members(configure)
    small, large = (
        [member(cluster, head, namespace=name, capacity=blocks * BLOCK) for head in range(3)]
        for name, blocks in [("small", 8), ("large", 64)]
    )
    others, left = fill(large[0], "left", 12, size), fill(small[0], "left", 6 * BLOCK // size, size)
    others |= fill(large[2], "own", 20, BLOCK)  # so that host 1 has the fewest blocks
    own = {}
    for head in full:
        own |= fill(small[head], head, 8, BLOCK)
    leave(cluster, 0)
    assert not missing(large[1], others) and not missing(small[1], own if len(full) == 2 else own | left)


def test_a_host_with_a_deadline_lets_heirs_evict_beside_a_keeper_that_is_silent(configure, member):
    cluster = start_members(configure)
    leaver, heir, silent = (member(cluster, head, capacity=8 * BLOCK) for head in range(3))
    fill(heir, "cold", 8, BLOCK)
    fill(silent, "own", 1)
    time.sleep(3)  # so that their ages differ by more than any letter takes
    values = fill(leaver, "hot", 8, BLOCK)
    with keeper_paused(silent):
        assert leave(cluster, 0)["passed_on"] == 8 and not missing(heir, values)


def test_a_get_that_has_read_its_hints_outlasts_their_host(tapped, member):
    cluster, tap = tapped
    leaver, heir, getter = member(cluster, 0), member(cluster, 1), member(cluster, 2)
    cluster.tenure("quota", 2, 0)
    values = fill(leaver, "key", 3)
    ask = trap_frame(tap, "letter", struct.pack("<2Q", 1, 1), head=2)  # to find, through device 0
    with ThreadPoolExecutor() as pool:
        found = pool.submit(getter.exists_many, values)
        ask.wait()
        leave(cluster, 0)
        stop_keeper(leaver)()
        ask.let_go()
        assert all(found.result()) and not missing(heir, values)


@pytest.mark.long
def test_a_get_hits_though_its_value_passes_through_its_own_host(tapped, member):
    cluster, tap = tapped
    leaver, getter, _ = (member(cluster, head) for head in range(3))
    cluster.tenure("quota", 2, 0)
    values, to_find = fill(leaver, "key", 1), struct.pack("<2Q", 1, 1)
    ask = trap_frame(tap, "letter", to_find, head=1)
    with ThreadPoolExecutor() as pool:
        found = pool.submit(getter.exists_many, values)
        ask.wait()
        leave(cluster, 0)
        cluster.tenure("quota", 2, "none")
        canvass = trap_frame(tap, "letter", to_find, head=1, skip=1)
        canvass.sent = 1  # so only its answers wait
        ask.let_go()
        canvass.wait()
        assert leave(cluster, 1)["passed_on"] == 1
        canvass.let_go()
        assert all(found.result())


def test_an_empty_private_value_does_not_hold_up_a_host(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    assert open_cache(cluster).set("empty", b"")
    assert leave(cluster, 0)["dropped_private"] == 1


def test_an_heir_that_is_drained_between_two_devices_gives_forwards_its_part(configure, member):
    cluster = configure(hosts=3, devices=2, size="64MiB", transport="tcp")
    with contextlib.closing(Wiretap(cluster, 0)) as first, contextlib.closing(Wiretap(cluster, 1)) as second:
        start_sharing(cluster)
        leaver, _, other = (member(cluster, head) for head in range(3))
        fill(other, "own", 8, BLOCK)  # so that host 1 is chosen
        values = fill(leaver, "key", 1, 18 * BLOCK)  # which is more than a device has
        gives = [trap_frame(tap, "store", PARCEL) for tap in (first, second)]
        mark(cluster, 0)
        wait_until(lambda: any(give.sprung.is_set() for give in gives))
        gives.sort(key=lambda give: not give.sprung.is_set())
        gives[0].let_go()
        gives[1].wait()
        cluster.tenure("host", "drain", 1, "--wait", "0s", check=False)
        gives[1].let_go()
        assert leave(cluster, 0)["passed_on"] == len(values) and not missing(other, values)
        cluster.tenure("host", "drain", 1)


def test_an_heir_gets_no_byte_of_a_private_value_or_of_a_deleted_one(tapped, member, open_cache):
    cluster, tap = tapped
    leaver, heir, private = member(cluster, 0), member(cluster, 1), open_cache(cluster, capacity=BLOCK)
    values = {}
    for turn in range(20):
        values |= fill(leaver, turn, 1, 50_000)
        assert private.set(str(turn % 10), SECRET) and leaver.set(f"secret-{turn}", SECRET)
    assert all(leaver.delete_many(f"secret-{turn}" for turn in range(1, 20)))
    with keeper_paused(heir):
        mark(cluster, 0)
        wait_until(lambda: not leaver.set("probe", b""))
        wipe = trap_frame(tap, "store", bytes(len(SECRET)))
    wipe.wait()
    leaver.delete("secret-0")
    wipe.let_go()
    assert leave(cluster, 0)["dropped_private"] == 10
    assert SECRET[:64] not in bytes_held_by(cluster, 1) and not missing(heir, values)


def test_a_private_store_that_is_late_does_not_reach_the_heir(tapped, member):
    cluster, tap = tapped
    leaver, heir, writer = member(cluster, 0), member(cluster, 1), spawn_user(cluster, timeout=600)
    values, store = fill(leaver, "key", 2), trap_frame(tap, "store", SECRET[:64])
    writer.begin(f"result = cache.set('private', {SECRET!r})")
    store.wait()
    writer.pause()
    give = trap_frame(tap, "store", PARCEL, skip=1)  # the first is to its own host
    mark(cluster, 0)
    give.wait()
    store.let_go()
    give.let_go()
    leave(cluster, 0)
    assert SECRET[:64] not in bytes_held_by(cluster, 1) and not missing(heir, values)
    writer.resume()


def test_spoiled_blocks_are_passed_on_in_an_era_that_is_newer_than_their_keeper(tapped, member):
    """They go to their own host first, whose keeper has only accepted in the eras of its start."""
    cluster, tap = tapped
    leaver, heir = member(cluster, 0), member(cluster, 1)
    fill(leaver, "earlier", 1)
    restart_keeper(cluster, leaver)
    cluster.tenure("fence", 0)
    cluster.wait_attached()
    wait_until(lambda: leaver.stats().values == 0 and leaver.set("later", b"value"))
    values, writer = fill(leaver, "key", 2), spawn_user(cluster, timeout=600)
    store = trap_frame(tap, "store", SECRET[:64])
    writer.begin(f"result = cache.set('private', {SECRET!r})")
    store.wait()
    writer.kill()
    assert leave(cluster, 0)["passed_on"] == 3 and not missing(heir, values)
    store.let_go()


def hold_after_the_give(cluster, tap, member):
    """Host 0's values are on offer to host 1, which has yet to get their list."""
    leaver, heir, other = (member(cluster, head) for head in range(3))
    cluster.tenure("quota", 2, 0)
    values, manifest = fill(leaver, "key", 30), trap_manifest(tap)
    mark(cluster, 0)
    manifest.wait()
    assert cluster.status()["offered"] == 3
    return values, manifest, (leaver, heir, other)


def test_gets_wait_between_the_give_and_the_adoption(tapped, member):
    cluster, tap = tapped
    values, manifest, caches = hold_after_the_give(cluster, tap, member)
    with ThreadPoolExecutor() as pool:
        with keeper_paused(caches[1]):
            manifest.let_go()
            gets = [pool.submit(missing, cache, values) for cache in caches]
            assert not watch(lambda: any(get.done() for get in gets), 0.5)
        assert not any(get.result() for get in gets)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_an_heirs_next_keeper_adopts_what_was_given_to_the_last(tapped, member, how):
    cluster, tap = tapped
    values, manifest, (_, heir, _) = hold_after_the_give(cluster, tap, member)
    keeper = heir.stats().keeper_pid
    os.kill(keeper, how)
    wait_until(lambda: (stats := heir.stats()) and stats.keeper_pid != keeper)
    manifest.let_go()
    assert leave(cluster, 0)["passed_on"] == 30 and not missing(heir, values)


@pytest.mark.parametrize("who", [pytest.param(0, marks=pytest.mark.release_only), 1])
def test_a_fence_in_mid_transit_is_counted_and_leaks_nothing(tapped, member, who):
    cluster, tap = tapped
    values, manifest, (_, _, other) = hold_after_the_give(cluster, tap, member)
    cluster.tenure("fence", who)
    cluster.wait_attached()
    manifest.let_go()
    counts = leave(cluster, 0)
    assert counts["dropped_out_of_reach"] == sum(counts.values()) == len(missing(other, values)) == 30
    wait_until(lambda: cluster.status()["free"] == cluster.status()["total"], 120)  # the offer must expire


@pytest.mark.parametrize("dies", ["keeper", "host"])
def test_blocks_whose_giver_dies_before_their_manifest_are_soon_free(tapped, member, dies):
    cluster, tap = tapped
    _, manifest, (leaver, _, _) = hold_after_the_give(cluster, tap, member)
    keeper = leaver.stats().keeper_pid
    if dies == "host":
        leaver.close()
        cluster.agents[0].kill()
    os.kill(keeper, signal.SIGKILL)
    cluster.tenure("fence", 0)  # so that the manifest cannot land
    manifest.let_go()
    wait_until(lambda: cluster.status()["free"] == cluster.status()["total"], 40)  # an offer lasts for 60 s


def test_a_giver_that_is_paused_before_its_manifest_loses_nothing(tapped, member):
    cluster, tap = tapped
    values, manifest, (leaver, heir, _) = hold_after_the_give(cluster, tap, member)
    with keeper_paused(leaver):
        assert not watch(lambda: cluster.status()["offered"] != 3, 10)
    manifest.let_go()
    assert leave(cluster, 0)["passed_on"] == 30 and not missing(heir, values)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_they_are_soon_free_though_the_heirs_keeper_restarts_too(tapped, member, how):
    cluster, tap = tapped
    _, manifest, (leaver, heir, _) = hold_after_the_give(cluster, tap, member)
    keeper = heir.stats().keeper_pid
    giver = leaver.stats().keeper_pid
    pause(giver)
    os.kill(keeper, how)
    wait_until(lambda: (stats := heir.stats()) and stats.keeper_pid != keeper)
    os.kill(giver, signal.SIGKILL)
    manifest.let_go()
    wait_until(lambda: cluster.status()["free"] == cluster.status()["total"], 40)


@pytest.mark.long
def test_a_parcel_waits_for_an_heir_that_is_paused_for_longer_than_an_offer_usually_lasts(tapped, member):
    cluster, tap = tapped
    values, manifest, (_, heir, _) = hold_after_the_give(cluster, tap, member)
    with keeper_paused(heir):
        manifest.let_go()
        assert not watch(lambda: cluster.status()["offered"] != 3, 70)
    assert leave(cluster, 0)["passed_on"] == 30 and not missing(heir, values)


def test_a_drain_ends_though_an_idle_heirs_keeper_is_killed_before_its_receipt(tapped, member):
    cluster, tap = tapped
    _, manifest, (_, heir, other) = hold_after_the_give(cluster, tap, member)
    keeper = heir.stats().keeper_pid
    hints = tap.trap("worker", "cas", head=1, least=30 * 24)
    manifest.let_go()
    hints.wait()
    heir.close()
    os.kill(keeper, signal.SIGKILL)
    hints.let_go()
    counts = cluster.json("cache", "leave", "--head", 0, "--within", "60s")["cache"]
    assert sum(counts.values()) == 30
    wait_until(lambda: other.delete("absent") is False)


def hold_a_long_manifest(cluster, tap, member):
    """As hold_after_the_give(), in a drain, and with more of a list than is ever under way at once."""
    leaver, heir, other = (member(cluster, head) for head in range(3))
    cluster.tenure("quota", 2, 0)
    values, manifest = fill(leaver, "key", 20_000, 8), trap_manifest(tap)
    with keeper_paused(leaver):  # a command that finds the block given waits for the counts
        cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
    manifest.wait()
    return values, manifest, (leaver, heir, other)


@pytest.mark.parametrize("user_stays", [True, False])
def test_the_givers_next_keeper_goes_on_with_its_parcel(tapped, member, user_stays):
    cluster, tap = tapped
    values, manifest, (leaver, heir, other) = hold_a_long_manifest(cluster, tap, member)
    with keeper_paused(heir):
        manifest.let_go()
        restart_keeper(cluster, leaver) if user_stays else stop_keeper(leaver)()
    deleted = other.delete("key-0")
    counts = cluster.json("host", "drain", 0, "--wait", "5m")["cache"]
    assert counts["passed_on"] == sum(counts.values()) == len(values)
    assert missing(heir, values) in ([["key-0"]] if deleted is not None else [[], ["key-0"]])
    cluster.audit()


def test_a_host_is_neither_drained_nor_removed_while_its_heir_lacks_the_list(tapped, member):
    cluster, tap = tapped
    values, manifest, (_, heir, _) = hold_a_long_manifest(cluster, tap, member)
    with keeper_paused(heir):
        manifest.let_go()
        drain = cluster.tenure("host", "drain", 0, "--wait", "0s", check=False)
        assert drain.returncode == 1 and "holds 0 blocks" in drain.stdout and "still depend" in drain.stdout
        assert "still passing" in cluster.tenure("host", "remove", 0, check=False).stderr
    cluster.tenure("host", "drain", 0, "--wait", "5m")
    assert not missing(heir, values)


def test_the_parts_of_a_manifest_wait_for_no_answer_and_a_lost_one_is_repeated(tapped, member, monkeypatch):
    forward, offsets = Link._forward, []

    def lose_the_second(link, frame):
        if frame[4] == OPS["letter"] and frame[32:48] == struct.pack("<2Q", 5, 6) and len(frame) > 1000:
            offsets.append(frame[64:72])
            if len(offsets) == 2:
                frame = frame[:56] + bytes(8) + frame[64:]  # its promise
        forward(link, frame)

    monkeypatch.setattr(Link, "_forward", lose_the_second)
    cluster, tap = tapped
    values, manifest, (_, heir, _) = hold_a_long_manifest(cluster, tap, member)
    with keeper_paused(heir):
        manifest.let_go()
        wait_until(lambda: len(set(offsets)) >= 10)
    assert cluster.json("host", "drain", 0, "--wait", "5m")["cache"]["passed_on"] == len(values)
    assert offsets.count(offsets[1]) > 1


def test_an_inherited_value_does_not_replace_a_later_set(configure, member):
    cluster = start_members(configure, hosts=2)
    first, _ = (member(cluster, head) for head in range(2))
    assert first.set("key", b"earlier")
    leave(cluster, 0)
    cluster.tenure("cache", "stay", "--head", 0)
    wait_until(lambda: first.set("key", b"later"))
    leave(cluster, 1)
    assert first.get("key") == b"later"


def test_an_heir_that_has_begun_to_leave_copies_nothing(tapped, member):
    """Its gaps are being zeroed, and given away."""
    cluster, tap = tapped
    leaver, heir, other = (member(cluster, head) for head in range(3))
    values = fill(heir, "own", 1) | fill(other, "other", 1) | fill(leaver, "key", 1)
    cluster.tenure("quota", 1, "2MiB")
    manifest, get = trap_manifest(tap), trap_frame(tap, "letter", struct.pack("<2Q", 3, 1), head=1)
    with keeper_paused(other):  # so the leaver turns to the heir, whose own drain then waits
        mark(cluster, 0)
        manifest.wait()
        cluster.tenure("host", "drain", 1, "--wait", "0s", check=False)
        wait_until(lambda: not heir.set("probe", b""))
        manifest.let_go()
        assert not get.sprung.wait(1)
        tap.traps.remove(get)
    assert leave(cluster, 0)["passed_on"] == 1 and not missing(other, values)


@pytest.mark.release_only
def test_a_shutdown_passes_on_all_that_does_not_lie_on_a_silent_device(configure, member):
    """The values chain all blocks together, across both devices."""
    cluster = start_members(configure, hosts=2, devices=2, size="32MiB")
    leaver, heir = (member(cluster, head) for head in range(2))
    values = fill(leaver, "key", 10, 3 * BLOCK // 2 - 1000)
    cluster.devices[1].stop()
    assert cluster.tenure("cache", "leave", "--head", 0, "--within", "2s", check=False).returncode == 1
    wait_until(lambda: heir.stats().values >= 4)  # of the five that have a piece there
    cluster.devices[1].start()
    counts = leave(cluster, 0)
    assert len(missing(heir, values)) == counts["dropped_out_of_reach"] == 10 - counts["passed_on"] <= 2


def test_a_drain_wipes_deleted_values_while_it_waits(configure, member, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir, private = member(cluster, 0), member(cluster, 1), open_cache(cluster)
    assert private.set("secret", SECRET) and leaver.set("key", b"value") and heir.set("own", b"value")
    with keeper_paused(heir):
        mark(cluster, 0)
        wait_until(lambda: not leaver.set("probe", b""))
        assert SECRET[:64] in bytes_held_by(cluster, 0) and private.delete("secret")
        wait_until(lambda: SECRET[:64] not in bytes_held_by(cluster, 0))


def test_values_that_are_deleted_between_two_keepers_do_not_count_as_dropped(configure, member, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir, hasty = member(cluster, 0), member(cluster, 1), open_cache(cluster, shared=True, timeout=2)
    keys = [*fill(leaver, "key", 30)]
    assert heir.set("own", b"value")
    with keeper_paused(heir), (cluster.runtime / "host-0.cache.service").open() as service:
        drain = ["host", "drain", 0, "--wait", "1s"]
        wait_until(lambda: "of its 30 shared" in cluster.tenure(*drain, check=False).stdout)
        fcntl.flock(service, fcntl.LOCK_EX)  # so the keeper makes way, and no other starts
        wait_until(lambda: cluster.status()["offered"] == 3)
        hasty.delete_many(keys[10:])
    counts = cluster.json("host", "drain", 0, "--wait", "5m")["cache"]
    assert counts["passed_on"] == sum(counts.values()) == 10


def test_a_member_inherits_after_a_reboot_though_nobody_has_opened_its_cache(configure, member):
    cluster = start_members(configure, hosts=2)
    leaver = member(cluster, 0)
    values = fill(leaver, "key", 3)
    cluster.reboot(1)
    wait_until((cluster.runtime / "host-1.cache.sock").exists)
    assert leave(cluster, 0)["passed_on"] == 3 and not missing(leaver, values)


def test_a_keeper_that_is_stopped_in_order_is_followed_though_nobody_asks(configure, member):
    cluster = start_members(configure, hosts=2)
    holder, reader = (member(cluster, head) for head in range(2))
    values = fill(holder, "key", 3)
    stop_keeper(holder)()
    wait_until(lambda: not missing(reader, values), 40)  # an offer lasts for 60 s


def test_a_killed_keepers_successor_counts_what_was_lost(configure, member):
    cluster = start_members(configure, hosts=2)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    fill(leaver, "key", 30)
    fill(heir, "own", 1)
    with keeper_paused(heir):
        assert cluster.tenure("host", "drain", 0, "--wait", "0s", check=False).returncode == 1
        wait_until(
            lambda: (
                "of its 30 shared" in cluster.tenure("host", "drain", 0, "--wait", "1s", check=False).stdout
            )
        )
        keeper = leaver.stats().keeper_pid
        os.kill(keeper, signal.SIGKILL)
        wait_until(lambda: (stats := leaver.stats()) and stats.keeper_pid != keeper)
    counts = cluster.json("host", "drain", 0)["cache"]
    assert counts["dropped_out_of_reach"] == sum(counts.values()) == 30


def test_the_drain_of_a_host_that_has_crashed_in_it_ends_and_counts_what_was_lost(configure, member):
    cluster = start_members(configure, hosts=2)
    leaver, heir = member(cluster, 0), member(cluster, 1)
    fill(leaver, "key", 30)
    fill(heir, "own", 1)
    with keeper_paused(heir):
        drain = ["host", "drain", 0, "--wait", "1s"]
        wait_until(lambda: "of its 30 shared" in cluster.tenure(*drain, check=False).stdout)
        keeper = leaver.stats().keeper_pid
        leaver.close()
        cluster.agents[0].kill()
        os.kill(keeper, signal.SIGKILL)
    cluster.tenure("fence", 0)
    counts = cluster.json("host", "drain", 0, "--wait", "20s")["cache"]
    assert counts["dropped_out_of_reach"] == sum(counts.values()) == 30


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_the_next_keeper_of_a_host_that_has_just_left_doubts_deletes(tapped, member, how):
    """A delete may have asked the heir before the parcel came, and ask this host only now."""
    cluster, tap = tapped
    _, manifest, (leaver, _, other) = hold_after_the_give(cluster, tap, member)
    giving, keeper = cluster.runtime / "host-0.cache.giving", leaver.stats().keeper_pid
    manifest.let_go()
    leaver.close()
    os.kill(keeper, how)
    wait_until(lambda: not cluster.host(0)["workers"])
    if not giving.exists():
        pytest.skip("the keeper outlasted its doubt")
    listeners = set()

    def follows_a_keepers_listen(link, frame):
        if link.head == 0 and frame[4] == OPS["listen"] and not any(frame[8:]):
            listeners.add(link)
            return False
        return link in listeners

    tap.traps.append(request := Trap(follows_a_keepers_listen, 0, 0))
    member(cluster, 0)
    request.wait()  # so it is on the roll
    request.let_go()
    answer = other.delete("absent")
    assert answer is None or not giving.exists()
    wait_until(lambda: other.delete("absent") is False)


def test_a_host_that_stays_after_all_keeps_what_it_has_not_given(configure, member, open_cache):
    cluster = start_members(configure, hosts=2)
    leaver, heir, private = member(cluster, 0), member(cluster, 1), open_cache(cluster)
    values, own = fill(leaver, "key", 30) | fill(heir, "own", 1), fill(private, "private", 3)
    with keeper_paused(heir):
        mark(cluster, 0)
        wait_until(lambda: not leaver.set("probe", b""))
        cluster.tenure("cache", "stay", "--head", 0)
        wait_until(lambda: leaver.set("probe", b""))
    assert not missing(heir, values) and not missing(private, own)


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_the_last_releases_values_are_passed_on_but_not_to_its_keepers(configure, member, open_cache):
    cluster, old = start_members(configure), build(V0_5_1) / "bin" / "tenure"
    with contextlib.ExitStack() as stack:
        keepers = {}
        for head in (0, 2):
            argv = [old, "cache", "--head", str(head), "--dir", cluster.dir]
            keepers[head] = stack.enter_context(subprocess.Popen(argv, env=native_env()))
            stack.callback(keepers[head].kill)
            wait_until((cluster.runtime / f"host-{head}.cache.sock").exists)
        leaver, heir, beside_old = (member(cluster, head) for head in range(3))
        private, values = open_cache(cluster), fill(beside_old, "own", 1)
        for turn in range(30):
            values |= fill(leaver, turn, 1)
            assert private.set(str(turn), SECRET)
        assert leaver.stats().keeper_pid == keepers[0].pid and beside_old.stats().keeper_pid == keepers[2].pid
        restart_keeper(cluster, leaver)
        assert leave(cluster, 0)["passed_on"] == 30 and not missing(heir, values)
        assert SECRET[:64] not in bytes_held_by(cluster, 1)
        assert cluster.tenure("cache", "leave", "--head", 1, "--within", "3s", check=False).returncode == 1
        assert beside_old.stats().values == 1
        restart_keeper(cluster, beside_old)
        assert leave(cluster, 1)["passed_on"] == 30 and not missing(beside_old, values)


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
@pytest.mark.parametrize("old", [0, 1], ids=["from it", "to it"])
@pytest.mark.parametrize("full", [False, True], ids=["blocks", "copies"])
def test_parcels_pass_between_this_release_and_the_last(configure, member, old, full):
    cluster = start_members(configure, hosts=2)
    argv = [build(PREVIOUS) / "bin" / "tenure", "cache", "--head", str(old), "--dir", cluster.dir]
    with subprocess.Popen(argv, env=native_env()) as keeper, contextlib.ExitStack() as stack:
        stack.callback(keeper.kill)
        wait_until((cluster.runtime / f"host-{old}.cache.sock").exists)
        leaver, heir = caches = [member(cluster, head) for head in range(2)]
        assert caches[old].stats().keeper_pid == keeper.pid
        fill(heir, "cold", 4, BLOCK)
        if full:
            cluster.tenure("quota", 1, "8MiB")
            time.sleep(3)  # so that their ages differ by more than any letter takes
        values = fill(leaver, "key", 5000, 100)
        counts = leave(cluster, 0)
        assert counts["passed_on"] == sum(counts.values()) == len(values) and not missing(heir, values)
