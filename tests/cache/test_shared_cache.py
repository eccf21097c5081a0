"""Any member hits what another has set, and nobody but a block's owner reads it."""

import collections
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from harness import TENURE, run, wait_until
from keepers import restart_keeper
from sharing import WAITS_FOR_HOLDERS, spawn_member, start_members
from values import KIB, MIB, REAL_SIZES, forks, value_of


@pytest.fixture
def members(configure, transport):
    return start_members(configure, devices=3, transport=transport)


@pytest.fixture
def caches(members, open_cache):
    return [open_cache(members, head, shared=True, timeout=WAITS_FOR_HOLDERS) for head in range(3)]


def test_values_of_any_size_hit_on_every_member_and_are_not_copied(members, caches):
    values = {f"key-{size}": value_of(size, size) for size in [0, 1, 96 * KIB, *REAL_SIZES]}
    assert all(caches[0].set_many(values))
    for cache in caches:
        assert cache.get_many([*values, "other"]) == [*values.values(), None]
        assert cache.exists_many(["other", *values]) == [False] + [True] * len(values)
        assert cache.where_many([*values, "other"]) == [0] * len(values) + [None]
    assert [(stats.values, stats.hits, stats.misses) for stats in (caches[1].stats(),)] == [(0, 6, 1)]
    members.audit()


def test_a_long_batch_is_gathered_from_several_holders(caches):
    values = {f"key-{number}": value_of(number, 1 + number % 5000) for number in range(3000)}
    for head, cache in enumerate(caches):
        assert all(cache.set_many([*values.items()][head::3]))
    assert caches[1].get_many(values) == [*values.values()]
    assert caches[2].where_many(values) == [0, 1, 2] * 1000


def test_threads_make_long_gets_of_several_holders(caches):
    values = {f"key-{number}": value_of(number, 643 * KIB) for number in range(48)}
    for head in (0, 2):
        assert all(caches[head].set_many([*values.items()][head // 2 :: 2]))
    with ThreadPoolExecutor(6) as threads:
        gets = threads.map(
            lambda _: caches[1].get_many([*values, "other"]) == [*values.values(), None], range(12)
        )
    assert all(gets)


def test_a_remote_value_must_fit_its_buffers(caches):
    value = value_of(1, 300 * KIB)
    assert caches[0].set("key", value)
    parts = [bytearray(7), bytearray(200 * KIB), bytearray(b"x" * 200 * KIB)]
    assert caches[1].get_many_into(["key"], [parts], exact=True) == [None]
    with pytest.raises(ValueError, match="307200 bytes"):
        caches[1].get_into("key", parts[1])
    assert not any(parts[1])
    assert caches[1].get_into("key", parts) == len(value)
    assert b"".join(parts) == value + b"x" * (100 * KIB + 7)


def test_a_remote_value_reaches_a_shared_buffer(members, caches):
    buffer = caches[1].buffer(16 * MIB)
    for number in range(3):  # the first asks a device on this machine to map it
        assert caches[0].set("key", value_of(number, len(buffer)))
        assert caches[1].get_into("key", buffer) == len(buffer)
        assert bytes(buffer) == value_of(number, len(buffer))
    members.audit()


def test_the_log_has_the_owners_loads_and_names_the_receiver(members, caches):
    assert caches[2].set("key", value_of(1, MIB))
    assert caches[1].get("key") == value_of(1, MIB)
    loads = [line for line in members.log("--head", 1) if line.get("area") == "data"]
    assert {(line["op"], line["head"], line["to_head"]) for line in loads} == {("load", 2, 1)}
    assert sum(line["bytes"] for line in loads) == MIB
    letters = {(line["head"], line["to_head"]) for line in members.log() if line["op"] == "letter"}
    assert letters == {(1, 2), (2, 1)}
    assert members.log("--rejected") == []


def test_private_and_other_namespaces_stay_apart(members, caches, open_cache):
    private = [open_cache(members, head) for head in range(2)]
    assert private[0].set("key", b"private")
    assert open_cache(members, 0, shared=True, namespace="other").set("key", b"other")
    assert [cache.get("key") for cache in [*caches, private[1]]] == [None] * 4
    assert caches[1].set("key", b"shared") and caches[0].clear()
    assert (private[0].get("key"), private[0].where_many(["key", "other"])) == (b"private", [0, None])
    assert open_cache(members, 1, shared=True, namespace="other").get("key") == b"other"


def test_a_clear_reaches_every_member_at_once(caches):
    for clearer in caches:
        for head, cache in enumerate(caches):
            assert all(cache.set_many({"twice": b"value", f"of-{head}": b"value"}))
        assert clearer.clear()
        for head, cache in enumerate(caches):
            buffer = bytearray(5)
            assert (cache.get_into(f"of-{head}", buffer), buffer) == (None, bytes(5))
            assert cache.get_many(["twice", "of-0", "of-1", "of-2"]) == [None] * 4
    assert caches[0].set("twice", b"again") and caches[1].get("twice") == b"again"


def test_a_delete_erases_every_copy(caches):
    keys = [f"key-{number}" for number in range(300)]
    for cache in caches:
        assert all(cache.set_many(dict.fromkeys(keys, b"value")))
    assert caches[1].delete_many([*keys, "other"]) == [True] * len(keys) + [False]
    assert [cache.get_many(keys) for cache in caches] == [[None] * len(keys)] * 3


@pytest.mark.parametrize(("call", "uses"), [("get", 1), ("touch", 1), ("exists", 0), ("where", 0)])
def test_a_remote_use_puts_off_eviction_and_hints_follow(members, caches, open_cache, call, uses):
    holder = open_cache(members, 0, shared=True, capacity=2 * MIB)
    assert holder.set("first", bytes(MIB)) and holder.set("second", bytes(MIB))
    getattr(caches[1], f"{call}_many")(["first"])
    assert holder.set("third", bytes(MIB))
    wait_until(lambda: caches[2].where_many(["first", "second"]) == ([0, None] if uses else [None, 0]))


def test_the_next_keeper_serves_what_it_takes_over(members, caches):
    assert caches[0].set("key", b"value")
    restart_keeper(members, caches[0])
    wait_until(lambda: caches[1].get("key") == b"value")


def test_more_threads_than_a_process_has_boxes_all_hit(caches):
    values = {f"key-{number}": value_of(number, 200 * KIB) for number in range(8)}
    assert all(caches[0].set_many(values))
    with ThreadPoolExecutor(24) as threads:
        outcomes = threads.map(lambda _: caches[1].get_many(values) == [*values.values()], range(100))
    assert collections.Counter(outcomes) == {True: 100}


@forks
def test_a_forked_child_and_its_parent_both_hit(members, caches):
    assert caches[0].set("key", b"value")
    assert spawn_member(members, 1, WAITS_FOR_HOLDERS).execute("""
assert cache.get("key") == b"value"
if (child := os.fork()) == 0:
    os._exit(cache.get("key") != b"value")
result = os.waitpid(child, 0)[1], cache.get("key")
""") == (os.EX_OK, b"value")


def test_only_members_share_and_the_operator_can_change_that_live(one_cluster, open_cache):
    def join(head):
        try:
            return open_cache(one_cluster, head, shared=True)
        except tenure.Unavailable:
            return None

    open_cache(one_cluster, 0)
    with pytest.raises(tenure.Unavailable, match=r"head 0 is no member.*tenure host share 0"):
        open_cache(one_cluster, 0, shared=True)
    for head in range(2):
        one_cluster.set_config("host", head, share_cache=True)
    holder, asker = wait_until(lambda: join(0)), wait_until(lambda: join(1))
    assert holder.set("key", b"value") and asker.get("key") == b"value"
    file = one_cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("share_cache = true", "share_cache = false", 1))
    wait_until(lambda: asker.get("key") is None)
    assert not holder.set("key", b"value")


def test_up_makes_every_host_a_member(configure):
    cluster = configure()
    assert "share_cache = true" in cluster.tenure("up", "--share-cache", check=False).stderr
    fresh = cluster.dir.parent / "fresh"
    run(TENURE, "up", "--dir", fresh, "--hosts", 3, "--size", "1GiB", "--share-cache", "--configure-only")
    assert (fresh / "cluster.toml").read_text().count("share_cache = true") == 3
    run(TENURE, "down", "--dir", fresh)


def test_private_caches_of_members_send_nothing_more(members, open_cache):
    cache = open_cache(members)
    assert cache.set("key", b"value") and cache.get_many(["key", "other"]) == [b"value", None]
    seen = {name for line in members.log() for name in (line["op"], line.get("area"))}
    assert seen.isdisjoint({"listen", "letter", "cache-hints", "clear-epochs"})
