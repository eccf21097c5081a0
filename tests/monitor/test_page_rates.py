"""The live page shows no old or partial rate as current."""

from test_page import browser  # noqa: F401
from test_page_staleness import REDRAW, view  # noqa: F401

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
