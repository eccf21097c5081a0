# Figures that stand, and a pool that rests

**The problem.** A worker's figures lapsed after 0.5 s by its own clock, so a slow link switched its share off. Three memories of the last figures made up for that in part.
And a full pool in which nothing happened still had ten rounds a second from each manager, and four looks from each worker. [A first design](standing-budgets.md) changed all of it at once, and failed tests. This one changes nothing while anybody is busy.

## Figures stand for a worker that evicts

Old figures can only make it evict instead of growing. So it keeps them until a load shows that they were erased, or that no manager is at work. A claim that they would refuse suspends them instead.

Figures are from the simulated clock, with `inserts/overload.toml` at an eighth and seeds 150 to 155.

| Code | A newcomer's part of its share after 5 s, with 6,000 packets a second | Runs with a backlog 5 s after a burst, with 3,500 |
|---|---|---|
| Before | 0.92 to 0.97 | 1 of 6 |
| Figures stand | 0.92 to 0.99 | 4 of 6 |
| And their age brings no more looks | 0.87 to 0.98 | 0 of 6 |
| And a slow link looks only four times a second (dropped) | 0.91 to 0.98 | 1 of 6 |
| The third, and a worker far below its share always looks often (chosen) | 0.90 to 0.99 | 1 of 6 |

**So this shows no gain.** I had expected the newcomer to gain. A trace showed that its share was ample and room was free throughout, and that its own orders were the limit.
Old figures used to bring more looks, "or they would lapse". Once they stood, that cost packets exactly when there were none.

Records still lapse at the managers, since a paused worker must not be counted on. A worker whose record is late gets figures with no share.

## Calm

When every worker has been quiet for 2 s, managers and workers store once a second. A record that is not quiet is news to the managers, who then ring the workers. [The manual](../docs/formats/shares.md#calm) has the rules.

64 hosts of 2 workers each insert once a second, with one manager and no agents. These are packets for each insert, in one run of 40 s on the simulated clock.

| What counts as quiet | 4 devices | 64 devices |
|---|---|---|
| Before | 7.1 | 17.6 |
| A small want, and a debt under 1/64 | 7.0 | 17.2 |
| A debt under 1/16, and not refused far below its share | 5.7 | 16.5 |
| **It asked for under 1/16 of its blocks in 2 s** | **4.4** | **10.1** |

On real programs (`tests/links/many_devices.py 64x4x2 64x64x2`, one run of 30 s each) these are packets a second. "Before" is [an earlier measurement](news-in-replies.md) of 8 s, so the runs did not alternate.

| Who | 4 devices | 64 devices |
|---|---|---|
| Managers | 1,040 → 480 | 12,800 → 5,900 |
| Workers | 3,000 → 2,970 | 4,200 → 5,100 |
| Agents | 3,500 → 3,600 | 13,000 → 16,100 |
| Devices | 7,400 → 7,000 | 30,100 → 27,200 |

Each worker stored one record a second there, but its packets did not fall. That is not traced: the loads for its reserve's lease probably shared the looks' packets. The longer run includes TCP's keepalives.

- **An idle pool is not still.** A worker's share comes and goes with its last claim, and its reserve refills above the share meanwhile. Among 128 workers one always looked busy by any momentary test. A sum over 2 s does not, and keeps within promise 12's tenth.
- **The target of twice the packets is missed.** Half of what is left on 64 devices is the manager's polls for silence, and a real pool has [the resting beats](news-in-replies.md) too. Shares were a cost that partly did not grow with the devices, so the ratio only went from 4.1 to 3.9.
- **Calm is for the whole pool.** One busy worker, one quota, one worker of 0.5.1 or one silent device ends it. Calm for each head would need each manager to keep the records between rounds, and a newcomer would wait for the small debts of those who rest.
- **Only a date that is stored by itself rings.** An event for each store of figures [cost more than the polls](news-in-replies.md).
- The look of once a second while room is ample stays: managers of 0.5.1 do not ring.

`src/` grew by about 90 lines. The forecasts and `Demand`'s timestamps are as they were.
