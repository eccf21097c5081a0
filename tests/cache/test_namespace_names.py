"""Names that collide, that are long or empty, or that are very many."""

import re

import pytest

from harness import BLOCK, wait_until
from keepers import restart_keeper
from monitoring import address, get, wait_ready
from releases import PREVIOUS, build, programs_of, upgrade
from sharing import WAITS_FOR_HOLDERS, spawn_member, start_members
from values import KIB, MIB

TWINS = "rev-1/tenant-1507259", "rev-1/tenant-1740610"  # their hashes begin with the same 40 bits
KEYS = [f"key-{number}" for number in range(8)]
PAGE = bytes(256 * KIB)


@pytest.fixture
def cluster(configure):
    return start_members(configure, hosts=2, size="128MiB")


@pytest.fixture
def member(cluster, open_cache):
    def open_one(head, name, **options):
        return open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace=name, **options)

    return open_one


def command(cluster, *arguments):
    return cluster.json("namespace", *arguments, "--timeout", "60s")


def rows_of(cluster, *fields):
    rows = cluster.json("namespace", "list")["namespaces"]
    return sorted(tuple(row[field] for field in fields) for row in rows)


def fill(cache, keys=KEYS):
    assert all(cache.set_many(dict.fromkeys(keys, PAGE)))


@pytest.mark.parametrize("clearer", ["command", 0, 1])
def test_a_clear_spares_a_name_with_the_same_id(cluster, member, clearer):
    caches = [member(0, name) for name in TWINS]
    for cleared in 0, 1:
        for cache in caches:
            fill(cache)
        if clearer == "command":
            assert command(cluster, "clear", TWINS[cleared])["values"] == len(KEYS)
        else:
            assert member(clearer, TWINS[cleared]).clear()
        assert not any(caches[cleared].exists_many(KEYS)) and all(caches[1 - cleared].exists_many(KEYS))


def test_names_with_one_id_have_their_own_rules_and_rows(cluster, member):
    bounded, free = (member(0, name) for name in TWINS)
    fill(free)
    command(cluster, "set", TWINS[0], "--limit", "2MiB")
    command(cluster, "set", TWINS[1], "--max-age", "1h")
    for key in range(40):
        assert bounded.set(str(key), PAGE)
    expected = [(TWINS[0], 8, BLOCK, None), (TWINS[1], 8, None, 3600)]
    wait_until(lambda: rows_of(cluster, "name", "values", "limit", "max_age_s") == expected)
    restart_keeper(cluster, free)
    assert all(free.exists_many(KEYS))
    command(cluster, "set", TWINS[1], "--max-age", "100ms")
    assert not any(free.exists_many(KEYS)) and bounded.get("39") == PAGE


def test_names_with_one_id_have_their_own_capacities(member):
    caches = [member(0, name, capacity=size * MIB) for name, size in zip(TWINS, (2, 4), strict=True)]
    wait_until(lambda: [cache.stats().capacity for cache in caches] == [2 * MIB, 4 * MIB])
    keys = [str(number) for number in range(24)]
    for cache in caches:
        assert all(cache.set(key, PAGE) for key in keys)
    assert [sum(cache.exists_many(keys)) for cache in caches] == [8, 16]


def test_names_with_one_id_stay_apart_at_an_heir(cluster, member):
    at_heir = [member(1, name) for name in TWINS]
    fill(at_heir[1], ["own"])  # so the hosts give the id to different names
    for name in TWINS:
        fill(member(0, name))
    assert cluster.json("cache", "leave", "--head", 0)["cache"]["passed_on"] == 2 * len(KEYS)
    command(cluster, "clear", TWINS[0])
    assert not any(at_heir[0].exists_many(KEYS)) and all(at_heir[1].exists_many([*KEYS, "own"]))


@pytest.mark.release_only
@pytest.mark.timeout(1800)  # it may have to build that release
def test_values_and_rules_of_the_previous_release_go_on_and_are_cleared(configure, open_cache):
    long_name = "n" * 200
    with programs_of(build(PREVIOUS)):
        cluster = start_members(configure, hosts=2, size="128MiB")
        command(cluster, "set", long_name, "--limit", "2MiB")
        users = [spawn_member(cluster, 0, WAITS_FOR_HOLDERS, namespace=name) for name in (TWINS[0], "early")]
    for user in users:
        assert user.execute(f"result = all(cache.set_many(dict.fromkeys({KEYS}, b'old')))")

    def member(head, name):
        return open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace=name)

    # This release's command and library, beside the other's daemons.
    assert command(cluster, "clear", "early")["values"] == len(KEYS)
    early = member(0, "early")
    fill(early)
    command(cluster, "set", "early", "--max-age", "100ms")
    assert not any(early.exists_many(KEYS))

    for user in users:
        user.kill()  # or it might start a keeper of its own release
    for _ in upgrade(cluster):
        cluster.wait_attached()
    restart_keeper(cluster, early)
    fill(member(0, TWINS[1]))  # so it is not the owner of the values that have that id
    reader, bounded = member(1, TWINS[0]), member(0, long_name)
    wait_until(lambda: reader.get_many(KEYS) == [b"old"] * len(KEYS))
    assert not bounded.set("large", bytes(3 * MIB))
    assert command(cluster, "set", long_name, "--limit", "4MiB") and bounded.set("large", bytes(3 * MIB))
    command(cluster, "clear", TWINS[0])
    assert not any(reader.exists_many(KEYS))


def test_the_empty_name_can_be_limited_and_cleared(cluster, member):
    cache = member(0, "")
    fill(cache)
    command(cluster, "set", "", "--limit", "2MiB")
    assert not cache.set("large", bytes(3 * MIB)) and rows_of(cluster, "name", "limit") == [("", BLOCK)]
    assert command(cluster, "clear", "")["values"] == len(KEYS) and not any(cache.exists_many(KEYS))


def test_long_and_odd_names_are_listed_apart_and_as_text(cluster):
    names = ["w" * 100 + "/acme", "w" * 100 + "/globex", "a/" + "顧客" * 20, 'CORP\\ml "blue"']
    for blocks, name in enumerate(names, 1):
        assert command(cluster, "set", name, "--limit", blocks * BLOCK)["name"] == name
    listed = [name for _, name in rows_of(cluster, "limit", "name")]
    assert len(set(listed)) == 4 and [name[:20] for name in listed] == [name[:20] for name in names]


@pytest.mark.release_only
@pytest.mark.long
def test_many_namespaces_hide_no_host_and_flood_no_scrape(cluster, member):
    command(cluster, "set", "ruled", "--limit", "64MiB")
    assert member(0, "ruled").set("key", b"x")
    for number in range(15_000):
        with member(0, f"tenant-{number}") as tenant:
            assert tenant.set("key", bytes(100))
    rows = dict(rows_of(cluster, "name", "values"))
    assert rows["ruled"] == 1 and sum(rows.values()) == 15_001
    manager = wait_ready(address(cluster, "manager"))

    def counts():
        return re.findall(r"^tenure_namespace_values\{.*\} (\d+)$", get(manager, "/metrics")[1], re.M)

    wait_until(lambda: sum(map(int, counts())) == 15_001, 60)
    assert len(counts()) == 1024 + 2
