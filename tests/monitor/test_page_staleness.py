"""The live page blames nobody falsely, and marks whatever is partial or old."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from selenium.webdriver import ActionChains
from test_page import browser, shows, text  # noqa: F401

import tenure
from harness import wait_until
from monitoring import address, get_json, wait_ready

# Stops the page's own requests, and draws the last answer again after arguments[0] has changed it.
REDRAW = "refresh = () => {}; window.fetch = () => new Promise(() => {}); eval(arguments[0]); draw();"


@pytest.fixture
def view(configure, browser):  # noqa: F811
    """Starts a cluster, and gives it and a browser that shows its page."""

    def start(**shape):
        cluster = configure(**shape).up()
        cluster.tenure("silence", "10m")  # a browser may hold up everything else
        browser.get(f"http://{wait_ready(address(cluster, 'manager'))}/")
        shows(browser, "#notice", "live")
        return cluster, browser

    return start


def point_at(page, block):
    area = page.find_element("id", "map")
    side = area.size["width"] / 64
    across = (block % 64 + 0.5) * side - area.size["width"] / 2
    down = (block // 64 + 0.5) * side - area.size["height"] / 2
    ActionChains(page).move_to_element_with_offset(area, int(across), int(down)).perform()


def test_a_second_viewer_gets_the_page_that_a_stalled_device_is_holding_up(configure):
    cluster = configure(devices=2).start()
    manager = wait_ready(address(cluster, "manager"))
    cluster.devices[1].pause()

    def two_share_a_page():
        with ThreadPoolExecutor() as pool:
            first = pool.submit(get_json, manager, "/page.json")
            time.sleep(1)
            return get_json(manager, "/page.json")["now"] == first.result()["now"]

    wait_until(two_share_a_page)
    wait_until(lambda: not get_json(manager, "/page.json")["map"]["whole"])


def test_every_figure_that_lacks_a_device_is_marked(configure, browser):  # noqa: F811
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "10m")
    browser.get(f"http://{wait_ready(address(cluster, 'manager'))}/")
    worker = cluster.connect(0, name="llama")
    claims = [worker.claim(blocks=768) for _ in range(2)]
    cluster.devices[1].pause()
    shows(browser, "#hosts [data-head='0']", "unknown", "llama ≥ 1.5 GiB")
    shows(browser, "#extents", "single blocks≥ ")
    cluster.devices[1].resume()
    assert all(claim.release(timeout=30) for claim in claims)


def test_an_old_or_partial_map_says_so(view):
    _, page = view()
    shows(page, "#totals", "Largest free extent4 GiB")
    look = "return [byId('totals').textContent, byId('map').className];"
    totals, style = page.execute_script(REDRAW + look, "data.map.at = data.now - 60; data.map.whole = false")
    assert ("Largest free extent≥ 4 GiB, 60 s ago" in totals, style) == (True, "old")


def test_a_problem_is_shown_once_it_has_lasted_and_a_tab_that_was_hidden_blames_nobody(view):
    _, page = view()
    look = "return byId('problems').textContent;"
    problem = "data.problems = [{kind: 'new', subject: 'It', what: 'It is ill.', next: ''}]"
    assert page.execute_script(REDRAW + look, f"earlier = {{...data, problems: []}}; {problem}") == ""
    assert "It is ill" in page.execute_script(REDRAW + look, f"{problem}; earlier = data")
    returns = "heardAt = 1; document.dispatchEvent(new Event('visibilitychange')); notify()"
    assert page.execute_script(REDRAW + "return byId('notice').textContent;", returns) == "Loading"


def test_the_line_under_the_map_follows_the_pool(view):
    cluster, page = view(devices=2)
    cluster.tenure("device", "remove", 1)
    claim = cluster.connect(0).claim(blocks=350)
    shows(page, "#totals", "Free1.31 GiB")  # which is 1.316
    wait_until(lambda: text(page, "#problems") == "")
    point_at(page, claim.blocks[0])
    shows(page, "#map-detail", "host-0")
    claim.release()
    shows(page, "#map-detail", "free")
    point_at(page, 1500)
    shows(page, "#map-detail", "has been removed")


def test_a_new_host_is_not_given_the_last_ones_fence_and_a_long_name_fits_a_phone(view):
    cluster, page = view()
    screen = {"width": 390, "height": 1500, "deviceScaleFactor": 1, "mobile": False}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    cluster.tenure("host", "remove", 1, "--force")
    shows(page, "#events", "fenced (key-revoked)")
    name = "n" * 63
    cluster.tenure("host", "add", name)
    shows(page, "#hosts", name)
    assert "head 1 fenced" in text(page, "#events")
    holds = "return document.querySelector('#hosts tr').children[3].getBoundingClientRect().right"
    assert page.execute_script(holds) <= screen["width"]


def test_a_new_host_is_not_given_an_old_fence_on_a_removed_device(view):
    cluster, page = view(devices=2)
    cluster.tenure("fence", 1)
    shows(page, "#events", "host-1 on device 1 fenced")
    for command in ("device remove 1", "host remove 1 --force", "host add brand-new"):
        cluster.tenure(*command.split())
    shows(page, "#hosts", "brand-new")
    assert "head 1 on device 1 fenced" in text(page, "#events")
    assert "brand-new" not in text(page, "#events")


def test_a_picture_has_the_time_at_which_its_reading_began(configure):
    cluster = configure(devices=2).start()
    manager = wait_ready(address(cluster, "manager"))
    cluster.devices[1].pause()
    picture = get_json(manager, "/page.json")
    assert picture["took_s"] > 0 and picture["now"] + picture["took_s"] <= time.time()


def test_figures_that_were_read_long_ago_arrive_dimmed(view):
    _, page = view()
    page.execute_script("window.fetch = async () => ({json: async () => ({...data, took_s: 8})})")
    shows(page, "#notice", "old")
    assert page.execute_script("return document.body.className") == "stale"


def test_a_host_over_its_quota_is_flagged_with_the_size_that_status_gives(view):
    cluster, page = view()
    claim = cluster.connect(0).claim(blocks=674)  # 1.316 GiB
    cluster.tenure("quota", 0, "1GiB")
    shows(page, "#hosts [data-head='0']", "1.32 GiB", "over its quota of 1 GiB")
    assert "1.32 GiB" in cluster.tenure("status").stdout and claim.release()


def test_a_long_name_wraps_on_a_wide_screen_and_the_legend_returns(view):
    cluster, page = view()
    cluster.tenure("host", "add", "n" * 63)
    shows(page, "#hosts", "n" * 63)
    assert page.execute_script(
        "const box = byId('hosts').closest('.scroll'); return box.scrollWidth <= box.clientWidth"
    )
    point_at(page, 0)
    shows(page, "#map-detail", "From block")
    ActionChains(page).move_to_element(page.find_element("id", "totals")).perform()
    shows(page, "#map-detail", "Grey is")


def test_rejections_outlast_their_device_and_hosts_are_unknown_with_no_device(view):
    cluster, page = view(devices=2)
    with pytest.raises(tenure.NotOwner):
        cluster.connect(0).load(1500 * tenure.BLOCK_SIZE, 1)
    shows(page, "#events", "1 access rejected")
    cluster.tenure("device", "remove", 1)
    shows(page, "#daemons", "removed")
    assert "Rejected accesses1" in text(page, "#totals")
    silent = "data.status.unreachable = [0]; delete data.status.devices[0].free"
    assert page.execute_script(REDRAW + "return byId('host-count').textContent", silent) == "unknown"


def test_no_share_is_above_the_quota_and_a_banned_host_has_none(configure):
    cluster = configure(hosts=3).start()
    cluster.tenure("quota", 1, "512MiB")
    cluster.tenure("ban", 2)
    claim, wanting = cluster.connect(0).claim(blocks=2048), cluster.connect(1)

    def shares():
        with pytest.raises(tenure.Refused):
            wanting.claim(blocks=1)
        found = [host["share"] for host in cluster.json("quota")["hosts"]]
        return found[0] and found

    assert wait_until(shares)[1:] == [256, None]
    assert claim.release()
