"""`tenure namespace list` and `clear`, and the same figures elsewhere."""

import json
import re

import pytest

from harness import wait_until
from monitoring import address, get, wait_ready
from sharing import WAITS_FOR_HOLDERS, start_members
from values import MIB

FIGURES = ("name", "shared", "values", "bytes", "hits", "misses", "evictions")
ODD = '<b>"a\\\n\x1b[31m\u202e (shared)'


def listed(cluster):
    return [tuple(row[field] for field in FIGURES) for row in cluster.json("namespace", "list")["namespaces"]]


def test_the_list_sums_each_namespace_over_the_hosts_after_its_users_have_gone(configure, open_cache):
    cluster = start_members(configure, hosts=2, transport="tcp")
    first, second = (
        open_cache(cluster, head, WAITS_FOR_HOLDERS, namespace="chat", shared=True) for head in (0, 1)
    )
    private = open_cache(cluster, 1, namespace="chat", capacity=2 * MIB)
    assert first.set("a", bytes(10)) and second.set("b", bytes(200))
    assert all(cache.get(key) for cache in (first, second) for key in "ab") and not second.get("c")
    assert all(private.set(key, bytes(MIB)) for key in "abc")
    own = second.stats().namespace
    assert own._replace(coldest_s=0) == (1, 200, 0, 2, 1, 0) and own.coldest_s > 0
    assert private.stats().namespace._replace(coldest_s=0) == (2, 2 * MIB, 0, 0, 0, 1)
    for cache in (first, second, private):
        cache.close()
    cluster.agents[1].restart()
    cluster.wait_attached(1)
    assert listed(cluster) == [("chat", True, 2, 210, 4, 1, 0), ("chat", False, 2, 2 * MIB, 0, 0, 1)]
    assert cluster.json("namespace", "list")["namespaces"][0]["coldest_s"] > own.coldest_s

    cluster.tenure("namespace", "set", "chat", "--limit=8MiB", "--max-age=1h", "--timeout=60s")
    cluster.agents[1].pause()
    answer = cluster.json("namespace", "list")
    assert [host["head"] for host in answer["unanswered"]] == [1]
    assert [
        [row[field] for field in ("bytes", "limit", "floor", "max_age_s")] for row in answer["namespaces"]
    ] == [[10, 8 * MIB, None, 3600]]
    refusal = cluster.tenure("namespace", "clear", "chat", "--timeout", "1s", check=False)
    assert refusal.returncode == 1 and "host-1: its agent did not answer" in refusal.stderr
    cluster.agents[1].resume()


def test_a_clear_takes_one_shared_namespace_from_every_host(configure, open_cache):
    cluster = start_members(configure, hosts=2, transport="tcp")
    caches = [open_cache(cluster, head, WAITS_FOR_HOLDERS, namespace="chat", shared=True) for head in (0, 1)]
    others = [open_cache(cluster, namespace="chat"), open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True)]
    assert all(cache.set(key, b"x") for cache, key in zip(caches + others, "abaa", strict=True))
    for name in ((), ("n" * 1025,)):
        refusal = cluster.tenure("namespace", "clear", *name, check=False)
        assert refusal.returncode == 2 and "name" in refusal.stderr
    assert cluster.json("namespace", "clear", "chat", "--timeout", "60s")["values"] == 2
    assert [cache.get_many([*"ab"]) for cache in caches] == [[None, None]] * 2
    assert [cache.get("a") for cache in others] == [b"x", b"x"]
    assert caches[0].set("a", b"y") and caches[1].get("a") == b"y"


def test_a_clear_fails_while_an_agent_cannot_find_its_keepers_index(configure, open_cache):
    cluster = start_members(configure, hosts=2, transport="tcp")
    writer, reader = (
        open_cache(cluster, head, WAITS_FOR_HOLDERS, shared=True, namespace="n") for head in (0, 1)
    )
    assert writer.set("key", b"value")
    cluster.agents[0].stop()
    cluster.set_config("host", 0, socket=str(cluster.runtime / "moved.sock"))
    cluster.agents[0].start()
    cluster.wait_attached(0)
    done = cluster.tenure("namespace", "clear", "n", "--timeout", "1s", check=False)
    assert reader.get("key") is None if done.returncode == 0 else "host-0" in done.stderr


def test_a_host_that_has_never_shared_holds_up_no_clear(configure, open_cache):
    cluster = start_members(configure, hosts=2, transport="tcp")
    cluster.tenure("host", "unshare", 1, "--timeout", "60s")
    cache = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True, namespace="n")
    assert cache.set("key", b"value") and open_cache(cluster, 1).set("key", b"value")
    cluster.agents[1].pause()
    assert cluster.json("namespace", "clear", "n", "--timeout", "20s")["values"] == 1
    cluster.agents[1].resume()
    assert cache.get("key") is None


@pytest.mark.release_only
@pytest.mark.long
def test_a_clear_of_millions_succeeds_at_its_first_try(configure, open_cache):
    cluster = start_members(configure, hosts=1, size="1GiB")
    cache = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True, namespace="n")
    for first in range(0, 2_000_000, 2000):
        assert all(cache.set_many((str(number), b"x") for number in range(first, first + 2000)))
    assert cluster.json("namespace", "clear", "n")["values"] == 2_000_000
    assert not any(cache.exists_many([str(number) for number in range(0, 2_000_000, 999)]))


def test_a_thousand_names_stay_text_everywhere(one_cluster, open_cache):
    names = [ODD, b"\xff", b"\xfe", "n" * 1024, *(f"tenant {number}" for number in range(996))]
    for name in names:
        assert open_cache(one_cluster, namespace=name).set("key", b"value")
    open_cache(one_cluster, namespace=ODD).count_misses(1)
    found = [row[0] for row in listed(one_cluster)]
    assert found[0] == ODD and sorted(found) == sorted([ODD, "\\xff", "\\xfe", *names[3:]])
    lines = one_cluster.tenure("namespace", "list").stdout.split("\n")[:-1]
    assert len(lines) == 1001 and all(line.isprintable() for line in lines)

    manager = wait_ready(address(one_cluster, "manager"))

    def sizes():
        return re.findall(
            r'^tenure_namespace_bytes\{cache_namespace="(.*)",scope="private"\} 5$',
            get(manager, "/metrics")[1],
            re.M,
        )

    wait_until(lambda: len(sizes()) == 1000)
    assert sizes()[0] == ODD.replace("\\", "\\\\").replace('"', '\\"').replace("\n", "\\n")
    page = json.loads(get(manager, "/page.json")[1])["namespaces"]
    assert (page["count"], len(page["busiest"]), page["busiest"][0]["name"]) == (1000, 100, ODD)
