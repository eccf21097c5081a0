"""The live page shows no old or partial rate as current."""

import pytest
from test_page import browser, shows, text  # noqa: F401
from test_page_staleness import REDRAW, view  # noqa: F401
from test_traffic import count

import tenure
from monitoring import address, get, wait_ready
from sharing import start_members

# Each step is a time, and the meters that answer then.
REPLAY = """
readings = new Map();
for (const [now, meters] of arguments[1]) noteReadings({...data, now, meters});
draw();
return ["totals", "traffic", "cache"].map((id) => byId(id).textContent).join("|");
"""
COUNTED = {
    "device 0": ["read", 0, 0],
    "device 1": ["read", 0, 1],
    "host 0": ["local_hit", 0, "chat"],
    "host 1": ["miss", 1, "chat"],
}


def reading(at, count, without=()):
    return at, {
        name: {"at": at, "counts": [[*key, count]]} for name, key in COUNTED.items() if name not in without
    }


def test_a_rate_is_plain_only_if_every_meter_was_read_twice_of_late(view):  # noqa: F811
    _, page = view(devices=2)

    def shown(*steps):
        return page.execute_script(REDRAW + REPLAY, "", [reading(0, 100), *steps])

    whole = shown(reading(1, 110))
    assert "Read a second20 B" in whole and "Cache hits50.0%|" in whole
    partial = shown(reading(1, 110, without=["device 1", "host 0"]))
    assert "host-0≥ 10 B" in partial and "Cache hits0.0% (some hosts)" in partial
    long_after, restarted, silent = reading(46, 560), reading(1, 3), reading(1, 110, without=COUNTED)
    handed_out_late = (46, reading(1, 110)[1])
    for step in long_after, restarted, silent, handed_out_late:
        assert shown(step).endswith("Written a secondunknownCache hitsunknown|unknown|unknown")
    assert (
        shown(restarted, reading(2, 13)).partition("Read a second")[2] == whole.partition("Read a second")[2]
    )


def test_a_long_notice_fits_a_phone(view):  # noqa: F811
    _, page = view()
    screen = {"width": 390, "height": 1500, "deviceScaleFactor": 1, "mobile": False}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    look = "byId('notice').textContent = 'n'.repeat(63); return byId('notice').getBoundingClientRect().right"
    assert page.execute_script(look) <= screen["width"]


@pytest.mark.release_only
@pytest.mark.xfail(reason="a worker's counts leave with it, unless it was asked", raises=AssertionError)
def test_a_short_lived_workers_lookups_are_counted(one_cluster, open_cache):
    agent = wait_ready(address(one_cluster, "host"))
    with open_cache(one_cluster) as cache:
        cache.get("absent")
    assert count(agent, "cache_lookups") == 1


@pytest.mark.release_only
@pytest.mark.xfail(reason="the agent counts by name alone", raises=AssertionError)
def test_a_private_and_a_shared_namespace_of_one_name_are_counted_apart(configure, open_cache):
    cluster = start_members(configure, hosts=1)
    for shared in False, True:
        open_cache(cluster, namespace="chat", shared=shared).get("absent")
    lines = get(wait_ready(address(cluster, "host")), "/metrics")[1].splitlines()
    assert sum("chat" in line and 'result="miss"' in line for line in lines) == 2


@pytest.mark.release_only
@pytest.mark.xfail(reason="only the manager's memory has them", raises=AssertionError)
def test_a_removed_devices_rejections_outlast_the_manager(configure, browser):  # noqa: F811
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "10m")
    with pytest.raises(tenure.NotOwner):
        cluster.connect(0).load(1500 * tenure.BLOCK_SIZE, 1)
    cluster.tenure("device", "remove", 1)
    cluster.managers[0].restart()
    browser.get(f"http://{wait_ready(address(cluster, 'manager'))}/")
    shows(browser, "#daemons", "removed")
    assert "Rejected accesses0" not in text(browser, "#totals")
