"""Bytes, refusals as busy and the cache's counts, in the metrics and on the live page."""

import re

import pytest

import tenure
from browser import open_browser
from harness import BLOCK, wait_until
from monitoring import HOSTILE, address, get, wait_ready
from sharing import start_members
from tenure.cache import Cache


def count(where, name, **labels):
    wanted = [f"tenure_{name}_total{{", *(f'{label}="{value}"' for label, value in labels.items())]
    lines = get(where, "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if all(part in line for part in wanted))


def expect(where, value, name, **labels):
    wait_until(lambda: count(where, name, **labels) == value, what=f"{name} {labels} is {value}")


@pytest.mark.quiet
@pytest.mark.release_only
def test_the_first_scrape_has_the_lookups_of_users_that_have_closed(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    agent = wait_ready(address(cluster, "host"))
    for shared in False, True:
        with open_cache(cluster, namespace="chat", shared=shared) as brief:
            brief.get("absent")
    lines = get(agent, "/metrics")[1].splitlines()
    assert [float(line.split()[-1]) for line in lines if "chat" in line and 'result="miss"' in line] == [1, 1]


def test_bytes_are_counted_by_host_and_device_and_outlive_their_worker(configure):
    cluster = configure(devices=2).start()
    manager = wait_ready(address(cluster, "manager"))
    with cluster.connect(1) as worker, worker.claim(2) as claim:
        device = claim.blocks[0] // (cluster.status()["total"] // 2)
        with pytest.raises(tenure.NotOwner):
            cluster.connect(0).load(claim.blocks[0] * BLOCK, 64)
        claim.write(5, bytes(BLOCK + 7))
        claim.read(0, 1000)
    for op, size in ("read", 1000), ("write", BLOCK + 7):
        expect(manager, size, "data_bytes", op=op, host="host-1", device=device)
        expect(manager, size, "data_bytes", op=op)


@pytest.mark.quiet
def test_refusals_as_busy_are_counted_by_host_and_device(configure):
    cluster = configure().start()
    agent = wait_ready(address(cluster, "host"))
    with cluster.connect(0) as worker, worker.claim() as claim:

        def refusals():
            too_much = [(claim, 0, bytes(BLOCK))] * 4000
            return sum(getattr(e, "reason", "") == "busy" for e in worker.write_many(too_much, timeout=0.1))

        refused = wait_until(refusals)
        expect(agent, refused, "agent_busy_refusals", host="host-0", device=0)
    expect(agent, refused, "agent_busy_refusals")


def test_lookups_sets_and_evictions_are_counted_by_namespace(configure):
    cluster = start_members(configure, hosts=2)
    agents = [wait_ready(host["http"]) for host in cluster.config["host"]]
    with (
        Cache(cluster.dir, 0, namespace="chat", shared=True, timeout=20) as holder,
        Cache(cluster.dir, 1, namespace="chat", shared=True, timeout=20) as asker,
        Cache(cluster.dir, 0, namespace="small", capacity=BLOCK, timeout=20) as small,
    ):
        assert holder.set("key", b"value")
        assert holder.get("key") == b"value"
        assert asker.get_many(["key", "other", "key"]) == [b"value", None, b"value"]
        assert not small.set("large", bytes(2 * BLOCK))
        # The agent learns a namespace's name from its user's first report.
        expect(agents[0], 1, "cache_sets", cache_namespace="small")
        assert all(small.set(str(n), bytes(BLOCK // 2)) for n in range(5))
        expect(agents[0], 1, "cache_lookups", cache_namespace="chat", result="local_hit")
        expect(agents[1], 2, "cache_lookups", cache_namespace="chat", result="remote_hit")
        expect(agents[1], 1, "cache_lookups", cache_namespace="chat", result="miss")
        expect(agents[1], 3, "cache_lookups")
        expect(agents[0], 5, "cache_sets", cache_namespace="small", result="stored")
        expect(agents[0], 1, "cache_sets", cache_namespace="small", result="failed")
        expect(agents[0], 3, "cache_evictions", cache_namespace="small", cause="capacity")

        cluster.tenure("fence", 0)
        expect(agents[0], 2, "cache_evictions", cache_namespace="small", cause="lost")
        expect(agents[0], 1, "cache_evictions", cache_namespace="chat", cause="lost")
        expect(agents[0], 6, "cache_evictions")
    expect(agents[1], 3, "cache_lookups")


def test_the_page_shows_traffic_and_each_namespaces_hit_rate(configure, tmp_path):
    cluster = configure().start()
    cluster.tenure("silence", "1m")  # a browser that starts may hold up everything else
    with open_browser(tmp_path) as browser, Cache(cluster.dir, 1, namespace=HOSTILE, timeout=20) as cache:
        browser.get(f"http://{wait_ready(address(cluster, 'manager'))}/")

        def shows(element, pattern):
            assert cache.set("key", bytes(1000))
            cache.get_many_into(["key", "a", "b", "c"], [bytearray(1000)] * 4)
            return re.search(pattern, browser.find_element("id", element).get_attribute("textContent"))

        flows = r"[\d.]+ k?M?B" * 2
        wait_until(lambda: shows("traffic", f"Device 0{flows}0host-1{flows}0$"))
        wait_until(lambda: shows("cache", re.escape(HOSTILE) + r"[\d.,]+25\.0%0\.0%[\d.,]+ stored$"))
        wait_until(lambda: shows("totals", r"Cache hits25\.0%"))
        assert browser.find_elements("tag name", "img") == []
        assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []
