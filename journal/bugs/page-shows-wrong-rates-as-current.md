# The live page showed rates that were too high or partial as current

- **Found by** a model that used the page in Chromium, as an operator would.

| How it showed | Cause | Fix |
|---|---|---|
| 327 MB/s of 168 for up to 8 s after a paused device came back | Each device had its own window, so traffic that moved back counted twice | The windows of all devices begin together, as do those of all hosts |
| A stalled host's old lookups stayed unmarked for 7 s | Its last counts stood until the question timed out | A host that cannot answer has no rate |
| A banned host's lookups dropped out unmarked | It was not expected to have any, but its workers go on and miss | Only a host that has never attached is left out without a mark |
| A host's lookups read 25% low when an idle worker was paused | The agent waits 2 s for it, and the counts were stamped on arrival | The agent says how old they are |

**Measured** once in Chromium, with 50 MB/s that moved to another device for a pause of 12 s: afterwards 0.5.1 showed up to 67.9 MB/s, and this showed 50.0 to 50.2.

**A wrong guess.** A device's uptime looked like a better clock for its counts than the time of the manager's reading. But a device that resumes within a reading answers late, and by its own clock the traffic that had moved away meanwhile would again count twice.

**Tests.** `tests/monitor/test_page_rates.py`.
