# The live page blamed a healthy manager, and showed partial or stale figures as live

Found by a model that tested the live page in Chromium. `tests/monitor/test_page_staleness.py` shows each, most of them in that browser.

| How it showed | Cause | Fix |
|---|---|---|
| With a device paused, "The manager does not answer" | A second viewer waited for two pages, and the devices' reports and the map had limits of their own | Viewers [share the page in hand](second-scraper-times-out-in-a-stall.md), and one limit of 2 s covers all of it |
| Workers' sizes, shares and fragmentation had no mark while a device was left out | They did not go through `counted` | They do, and shares are `unknown` |
| After a manager's pause, a stale map was called live for two minutes | The rest after a reading was nine times its wall time, pause included | Each step counts for at most 50 ms. The map says whether it is whole, and is dimmed with its age after 6 s. The test covers the marks, not the length of the rest |
| A share above the quota, in `tenure quota` too, and one for a banned host | The share was the level alone | It is capped, and a banned host has none |
| An earlier host's fence under its successor's name, in `tenure events` too | Names come from today's `cluster.toml` | Whatever precedes a head's last fence for a revoked key has no name |
| A removed device "does not answer"; a stale line under the map; alarms that flashed; free space rounded up; long names on a phone | Small faults of `page.js` and `page.css` | Each is mended there. A problem is shown once two answers have it |

Two things are left. A host that was already fenced when its key was revoked leaves no such fence, so its records still get the head's present name. And `tenure who` always gives that name.
