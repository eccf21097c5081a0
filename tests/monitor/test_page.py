"""The live page, in a real browser."""

import itertools
import time

import pytest
from selenium.webdriver import ActionChains

import tenure
from browser import open_browser
from harness import BLOCK, wait_until
from monitoring import HOSTILE, address, get, wait_ready

PAINTED = """
const canvas = document.getElementById(arguments[0]);
const image = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
return [...new Set(new Uint32Array(image.data.buffer))];
"""
MARKS = {"ff6b6bff", "57c785ff", "f2b84bff"}  # a fence, a sweep and a rejection


@pytest.fixture
def browser(tmp_path):
    with open_browser(tmp_path) as driver:
        yield driver


def text(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0])?.textContent ?? ''", selector)


def colours(browser, canvas):
    return {pixel.to_bytes(4, "little").hex() for pixel in browser.execute_script(PAINTED, canvas)}


def shows(browser, selector, *parts):
    wait_until(
        lambda: all(part in text(browser, selector) for part in parts), what=f"{selector} shows {parts}"
    )


def test_the_page_follows_the_pool(configure, browser):
    cluster = configure().start()
    cluster.tenure("silence", "1m")  # a browser that starts may hold up everything else
    page = f"http://{wait_ready(address(cluster, 'manager'))}/"
    browser.get(page)
    shows(browser, "#totals", "Free4 GiB", "Largest free extent4 GiB")
    empty = colours(browser, "map")

    worker = cluster.connect(1, name=HOSTILE)
    claims = [worker.claim(blocks=512, contiguous=True) for _ in range(4)]
    claims.pop().release()
    shows(browser, "#totals", "Owned3 GiB", "Largest free extent1 GiB")
    shows(browser, "#hosts [data-head='1']", "host-1live", HOSTILE + " 3 GiB")
    shows(browser, "#extents", "1 GiB or more1 GiB")
    assert len(colours(browser, "map") - empty) == 1
    assert (browser.title, browser.find_elements("tag name", "img")) == ("Tenure", [])

    held = claims[0].blocks[0]
    area = browser.find_element("id", "map")
    down = (held // 64 + 0.5) * area.size["width"] / 64 - area.size["height"] / 2
    ActionChains(browser).move_to_element_with_offset(area, 5 - area.size["width"] // 2, int(down)).perform()
    shows(browser, "#map-detail", f"From block {held}: host-1 2 MiB")

    assert not MARKS & colours(browser, "timeline")
    with pytest.raises(tenure.NotOwner):
        cluster.connect(0).store(held * BLOCK, b"x")
    shows(browser, "#events", "1 access rejected")
    cluster.tenure("ban", 1)
    shows(browser, "#events", "host-1 fenced (ban), losing 3 GiB", "host-1: 3 GiB free")
    shows(browser, "#hosts [data-head='1']", "banned")
    assert colours(browser, "timeline") >= MARKS

    fetched = browser.execute_script(
        "return performance.getEntriesByType('resource').map((each) => each.name)"
    )
    assert set(fetched) == {page + name for name in ("page.css", "page.js", "page.json")}
    assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []

    cluster.devices[0].kill()
    shows(browser, "#notice", "Device 0 is unreachable")
    cluster.managers[0].kill()
    shows(browser, "#notice", "The manager does not answer")
    cluster.devices[0].start()
    cluster.managers[0].start()
    shows(browser, "#notice", "live")
    shows(browser, "#events", "host-1 fenced (ban)")  # from the device's records alone


LABELS = """
const pen = CanvasRenderingContext2D.prototype, fillText = pen.fillText, boxes = [];
pen.fillText = function (text, x, y) {
  const width = this.measureText(text).width;
  const left = x - { left: 0, center: width / 2, right: width }[this.textAlign];
  boxes.push([left, left + width]);
  fillText.call(this, text, x, y);
};
draw();
return boxes;
"""


def test_the_page_shows_an_outage_and_fits_a_phone(configure, browser):
    cluster = configure(managers=2).start()
    cluster.tenure("silence", "10m")
    screen = {"width": 320, "height": 1500, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    browser.get(f"http://{wait_ready(address(cluster, 'manager'))}/")
    claim = cluster.connect(0, name="llama").claim(blocks=512)
    shows(browser, "#daemons", "Device 0serving", "3 GiB of 4 GiB free", "Manager 1running")
    assert text(browser, "#problems") == ""
    with pytest.raises(tenure.NotOwner):
        cluster.connect(1).load(claim.blocks[0] * BLOCK, 1)
    shows(browser, "#events", "rejected")  # so the manager's polls, which lag, have seen the claim too

    cluster.devices[0].kill()
    cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    shows(browser, "#events", "Device 0 lost its memory, and 1 GiB of claims")
    cluster.wait_attached()
    cluster.managers[1].pause()
    cluster.agents[1].pause()
    shows(browser, "#daemons", "lost its memory", "Manager 1stalled")
    shows(browser, "#hosts [data-head='1']", "stalled")
    shows(browser, "#problems", "Manager 1 has not been heard", "Host host-1 has not been heard")

    labels = browser.execute_script(LABELS)
    assert len(labels) >= 2
    assert all(one[1] < other[0] for one, other in itertools.pairwise(labels))
    assert browser.execute_script("return document.documentElement.scrollWidth") <= screen["width"]
    assert not claim.release()


def test_the_page_marks_what_is_partial_or_old_and_shows_shares(configure, browser):
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "10m")
    browser.get(f"http://{wait_ready(address(cluster, 'manager'))}/")
    claims = [cluster.connect(0).claim(blocks=1024) for _ in range(2)]
    wanting = cluster.connect(1)

    def shows_a_share():
        with pytest.raises(tenure.Refused):
            wanting.claim(blocks=1)
        row = text(browser, "#hosts [data-head='1']")
        return "2 GiB" in row and "wants more" in row

    wait_until(shows_a_share)
    cluster.agents[1].pause()
    shows(browser, "#notice", "host-1 is stalled")
    cluster.devices[1].kill()
    shows(browser, "#totals", "Owned≥ 2 GiB")
    shows(browser, "#hosts [data-head='0']", "≥ 2 GiB")

    cluster.managers[0].pause()  # its request neither fails nor ends
    shows(browser, "#notice", "s old")
    assert browser.execute_script("return document.body.className") == "stale"
    cluster.managers[0].resume()
    cluster.devices[1].start()
    assert all(claim.release() for claim in claims)


def test_the_table_is_read_only_for_a_viewer_and_at_a_bounded_rate(configure):
    cluster = configure().start()
    claim = cluster.connect(0).claim(blocks=1)
    manager = wait_ready(address(cluster, "manager"))

    def table_reads():
        return sum(each["role"] == "manager" and each.get("area") == "table" for each in cluster.log())

    time.sleep(1.5)
    assert table_reads() == 0
    began = time.monotonic()
    for _ in range(12):
        assert get(manager, "/page.json")[0] == 200
    assert 1 <= table_reads() <= 1 + (time.monotonic() - began) / 0.9
    assert claim.release()


def test_the_page_lists_the_namespaces_busiest_first(one_cluster, open_cache, browser):
    one_cluster.tenure("silence", "1h")  # a browser that starts may hold up everything else
    idle, busy = (open_cache(one_cluster, namespace=name) for name in ("idle", HOSTILE))
    assert idle.set("key", bytes(2000)) and busy.set("key", bytes(10)) and busy.get("key")
    browser.get(f"http://{wait_ready(address(one_cluster, 'manager'))}/")
    shows(browser, "#namespaces tr:first-child", HOSTILE + "110 B")
    shows(browser, "#namespaces tr:last-child", "idle12 kB")
    assert browser.find_elements("tag name", "img") == []
