# The record's check after the last fix of 0.5.1

A model that had written none of the code recorded what clients sent and got back at `d55f788e`, with a load and a checker that another such model had made. That checker had caught 20 of 20 planted violations.
Hosts, devices and managers were killed, paused, cut off and restarted with old or empty disks, beside drains, moves and upgrades from 0.5.0.

13 runs had 2,120,534 records of workers, 454,803 of caches, and 3,923 operations and faults. None showed two holders, wrong bytes, a stale hit or a leak.

| Flagged | Judged to be |
|---|---|
| 163 values lost in an upgrade | By its timing, [an old worker's oversized claims](bugs/oversized-claims-emptied-caches.md). A script then showed that four times of four |
| 237 values lost, and 64 refusals | A pool that a lowered budget and a drain had filled |
| 45 hopeless claims that evicted | Workers above their share, as documented |
| A device that exited | A key that the harness seems to have been copying |
| A failed probe | The documented 60 s after `extent release --size` |

It did not judge promise 12, losses and refusals in a full pool, clocks, full or hung disks, clones, scale or the plug-ins. Where devices are wiped, it judges lost values only weakly.
