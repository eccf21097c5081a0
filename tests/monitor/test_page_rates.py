"""The live page shows no old or partial rate as current."""

import os
import re
import signal
import time

import pytest
from test_page import browser, shows, text  # noqa: F401
from test_page_staleness import REDRAW, view  # noqa: F401
from test_traffic import count, expect

import tenure
from harness import wait_until
from monitoring import address, get, get_json, wait_ready
from sharing import start_members
from values import spawn_user

# Each step is a time, and the meters that answer then.
REPLAY = """
readings = new Map();
for (const [now, meters] of arguments[1]) noteReadings({...data, now, meters});
draw();
return ["totals", "traffic", "cache"].map((id) => byId(id).textContent).join("|");
"""
# In one script, since an answer that was already on its way would undo the change.
HOSTS = REDRAW + "return byId('hosts').textContent;"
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


def test_traffic_that_moves_back_to_a_device_counts_once(view):  # noqa: F811
    _, page = view(devices=2)

    def step(at, *counts):
        named = ((f"device {device}", count) for device, count in enumerate(counts) if count is not None)
        return at, {name: {"at": at, "counts": [[*COUNTED[name], count]]} for name, count in named}

    # 100 B a second go to device 1 while device 0 is away, and return to it after 12 s.
    steps = [step(at, None, 100 * at) for at in range(12)]
    for at in range(12, 24):
        steps.append(step(at, 100 * (at - 12), 1200))
        shown = page.execute_script(REDRAW + REPLAY, "", steps)
        assert f"Read a second{'≥ ' * (at == 12)}100 BWritten" in shown


def looking_up(view, open_cache):  # noqa: F811
    """Each of two hosts has a worker that has made a lookup, and the page has a plain rate."""
    cluster, page = view()
    for head in range(2):
        open_cache(cluster, head, namespace="chat").get("absent")
    shows(page, "#cache", "chat")
    wait_until(lambda: not is_partial(text(page, "#cache")))
    return cluster, page


def is_partial(figures):
    return "≥" in figures or "unknown" in figures


def test_lookups_are_marked_as_soon_as_a_host_shows_as_stalled(view, open_cache):  # noqa: F811
    cluster, page = looking_up(view, open_cache)
    agent = cluster.status()["hosts"][1]["pid"]
    look = "return byId('hosts').textContent.includes('host-1stalled') && byId('cache').textContent"
    os.kill(agent, signal.SIGSTOP)
    try:
        assert is_partial(wait_until(lambda: page.execute_script(look)))
    finally:
        os.kill(agent, signal.SIGCONT)
    wait_until(lambda: not is_partial(text(page, "#cache")))


def test_lookups_are_marked_while_a_host_is_banned(view, open_cache):  # noqa: F811
    cluster, page = looking_up(view, open_cache)
    cluster.tenure("ban", 1, "--timeout", "60s")
    shows(page, "#hosts", "host-1banned")
    assert is_partial(text(page, "#cache"))


def test_a_paused_worker_does_not_make_its_hosts_counts_look_later(configure):
    cluster = configure(hosts=1).start()
    cluster.tenure("silence", "10m")
    manager = wait_ready(address(cluster, "manager"))
    idle = cluster.spawn_worker(0)
    idle.pause()
    try:
        meter = wait_until(lambda: get_json(manager, "/page.json")["meters"].get("host 0"))
        assert time.time() - meter["at"] > 1.99  # for which its agent has waited
    finally:
        idle.resume()


def test_busy_namespaces_come_first(view):  # noqa: F811
    _, page = view()
    counts = lambda at: [["miss", 0, "a-idle", 1], ["miss", 0, "z-busy", 100 * at]]  # noqa: E731
    steps = [(at, {"host 0": {"at": at, "counts": counts(at)}}) for at in (1, 2)]
    assert page.execute_script(REDRAW + REPLAY, "", steps).rpartition("|")[2].startswith("z-busy")


def test_a_workers_name_cannot_reverse_or_pass_for_its_neighbours_figures(view):  # noqa: F811
    cluster, page = view()
    cluster.connect(0, name="evil\u202e")
    shows(page, "#hosts", "evil\\u202e 0")
    assert re.search(r"slot \d+ 0", page.execute_script(HOSTS, "data.status.hosts[0].workers[0].name = ''"))


def test_a_host_above_its_share_is_marked(view):  # noqa: F811
    _, page = view()
    for blocks in 100, 200:
        change = f"Object.assign(data.status.hosts[0], {{blocks: {blocks}, share: 100}})"
        assert ("above its share" in page.execute_script(HOSTS, change)) == (blocks == 200)


def test_a_removal_is_on_the_timeline(view):  # noqa: F811
    cluster, page = view(devices=2)
    cluster.tenure("device", "remove", 1, "--force")
    shows(page, "#events", "Device 1 was removed")


def test_the_tables_fit_a_small_phone(view, open_cache):  # noqa: F811
    _, page = looking_up(view, open_cache)
    screen = {"width": 320, "height": 1500, "deviceScaleFactor": 1, "mobile": False}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    page.execute_script(REDRAW, "data.status.unreachable = [0]; data.status.hosts[0].blocks = 123456")
    look = """return [...document.querySelectorAll('.scroll, #hosts td')]
    .filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.textContent)"""
    assert page.execute_script(look) == []
    look = "return [...byId('hosts').rows[0].cells].slice(0, 2).map((cell) => cell.getBoundingClientRect())"
    name, state = page.execute_script(look)
    assert name["right"] <= state["left"] or name["bottom"] <= state["top"]


def test_a_long_notice_fits_a_phone(view):  # noqa: F811
    _, page = view()
    screen = {"width": 390, "height": 1500, "deviceScaleFactor": 1, "mobile": False}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    look = "byId('notice').textContent = 'n'.repeat(63); return byId('notice').getBoundingClientRect().right"
    assert page.execute_script(look) <= screen["width"]


def test_eight_workers_are_readable(view):  # noqa: F811
    cluster, page = view()
    for index in range(8):
        cluster.connect(0, name=f"engine-{index}")
    shows(page, "#hosts [data-head='0']", "engine-7")
    look = """const box = byId('hosts').closest('.scroll');
    return [document.querySelector('#hosts td.rest').clientWidth, box.scrollWidth, box.clientWidth]"""
    for width in 1280, 390:
        screen = {"width": width, "height": 1500, "deviceScaleFactor": 1, "mobile": False}
        page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        workers, table, room = page.execute_script(look)
        assert 0.9 * room <= workers <= table <= room


def open_page(cluster, driver):
    cluster.tenure("silence", "10m")
    driver.get(f"http://{wait_ready(address(cluster, 'manager'))}/")


def test_a_short_lived_workers_lookups_are_counted(browser, configure, open_cache):  # noqa: F811
    cluster = configure(hosts=1).start()
    agent = wait_ready(address(cluster, "host"))
    for _ in range(3):
        with open_cache(cluster, namespace="brief") as cache:
            cache.get("absent")
    expect(agent, 3, "cache_lookups")
    open_page(cluster, browser)
    shows(browser, "#cache", "brief")


def test_a_private_and_a_shared_namespace_of_one_name_are_counted_apart(browser, configure, open_cache):  # noqa: F811
    cluster = start_members(configure, hosts=1)
    agent = wait_ready(address(cluster, "host"))
    for shared in False, True, True:
        open_cache(cluster, namespace="chat", shared=shared).get("absent")
    expect(agent, 1, "cache_lookups", cache_namespace="chat", scope="private")
    expect(agent, 2, "cache_lookups", cache_namespace="chat", scope="shared")
    open_page(cluster, browser)
    names = "return [...document.querySelectorAll('#cache .name')].map((cell) => cell.textContent)"
    wait_until(lambda: browser.execute_script(names) == ["chat", "chat (shared)"])


def test_a_removed_devices_rejections_outlast_the_manager(browser, configure):  # noqa: F811
    cluster = configure(devices=2).start()
    manager = cluster.managers[0]
    open_page(cluster, browser)
    with pytest.raises(tenure.NotOwner):
        cluster.connect(0).load(1500 * tenure.BLOCK_SIZE, 1, timeout=30)
    wait_until(lambda: browser.execute_script("return data?.last_rejections[1]"))
    cluster.tenure("device", "remove", 1)
    wait_until((manager.disk / "removed.json").exists)
    for shown in "1", "≥ 0":
        manager.stop()
        if shown != "1":
            (manager.disk / "removed.json").unlink()
        manager.start()
        open_page(cluster, browser)
        shows(browser, "#totals", f"Rejected accesses{shown}Read")


@pytest.mark.release_only
def test_a_killed_workers_lookups_are_counted(one_cluster, open_cache):
    agent = wait_ready(address(one_cluster, "host"))
    open_cache(one_cluster)
    user = spawn_user(one_cluster)
    user.execute("cache.get('absent')")
    user.kill()
    assert count(agent, "cache_lookups") == 1


@pytest.mark.release_only
def test_a_killed_workers_lookups_count_once_with_an_agent_that_has_restarted(configure):
    cluster = configure().start()
    user = spawn_user(cluster)
    wait_until(lambda: user.execute("result = cache.set('key', b'value')"))
    cluster.agents[0].restart()
    agent = wait_ready(address(cluster, "host"))
    answers = r"(?m)^tenure_worker_up{.*} 1$"
    wait_until(lambda: len(re.findall(answers, get(agent, "/metrics")[1])) == 3)  # it has two, and a keeper
    user.execute("cache.get('absent')")
    expect(agent, 1, "cache_lookups")
    user.execute("cache.get('absent')")
    user.kill()
    assert count(agent, "cache_lookups") == 2


@pytest.mark.release_only
def test_a_killed_workers_busy_refusals_are_counted(configure):
    cluster = configure().start()
    agent = wait_ready(address(cluster, "host"))
    worker = cluster.spawn_worker(0)
    worker.execute("too_much = [(worker.claim(), 0, bytes(2 << 20))] * 4000")
    busy = (
        "result = sum(getattr(e, 'reason', '') == 'busy' for e in worker.write_many(too_much, timeout=0.1))"
    )
    refused = wait_until(lambda: worker.execute(busy))
    worker.kill()
    assert count(agent, "agent_busy_refusals") == refused


@pytest.mark.release_only
def test_a_killed_keepers_evictions_are_counted(one_cluster, open_cache):
    agent = wait_ready(address(one_cluster, "host"))
    cache = open_cache(one_cluster, namespace="small", capacity=tenure.BLOCK_SIZE)
    for key in "abc":
        assert cache.set(key, bytes(tenure.BLOCK_SIZE))
    os.kill(cache.stats().keeper_pid, signal.SIGKILL)
    expect(agent, 2, "cache_evictions", cause="capacity")
