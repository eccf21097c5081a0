# One rule for lateness, and no collapse

**Problem.** A device that lagged 300 ms held takes for seconds, since any answer made it prompt again. General slowness made every device late, so workers tried
them all, and a full pool of 160 hosts on 16 devices collapsed. Three trial patches overlapped. [The folder](one-rule-for-lateness) has two of them, and the switches behind the figures below.

## Lateness

*Congestion* is the median of the longest recent waits on the devices that a worker uses. A reply is overdue only past three times that, as well as by its device's own past.
A late device stays late while its probes *stall*, which is 150 ms with no congestion. After two stalls it needs 2 s with none. With no other prompt device, any answer will do.

Take p99 in ms, on real processes and shaped links (`link_faults.py --shape 32x4x2`), two or three pools at once on eight cores of a busy machine:

| One device of four | 0.4.0 | Now | With the overdue wait counted in a stall |
|---|---|---|---|
| Lags 300 ms | 2,751 | 1.6 | 1.3 |
| Loses a fifth of its packets | 264 | 1.4 | 1.2; 7.2 |
| Has a link of 1 Mbit/s | 411 | | 1.1 |
| Lags 100 ms, or 1.5 s | | | 6.6, 6.8 |

The three runs near 7 ms were made together. Over 99.9% of their takes were served at once, so that tail was not a wait for a device.

| What lost | Why |
|---|---|
| No memory of stalls | On the simulated clock, 0.4% of takes waited under loss, against 0.1% |
| Late while any probe is overdue | A device that was merely busy lost its load to the others. In `evicting-hall.toml` the p99 went from 22 round trips to 101 |
| The same with fewer probes | 73 to 84. The guess that the probes were the load was mostly wrong |
| Counting the overdue wait in the first stall | 70 |
| Deleting the device choice's *congested* | 123, against 89 with it, both before stalls had their margin. It stays, and only orders the devices |

The cache's keeper still times its own probes of the bulk path, which this rule does not see.

## Collapse

[The rules](../docs/formats/evicting.md#under-overload) were taken away one at a time, on the simulated clock, from a quarter of `overload.toml` whose workers share 20,000 packets a second.
These are single runs, and small changes move the overload's figures a lot. Take p99 in ms:

| Before hosts kept to four devices | Filling | Full |
|---|---|---|
| All rules | 12 | 4 |
| No congestion in lateness | 1,474 | Not reached |
| No staying at home | 26 | 45 |
| Crumbs kept on foreign devices | 44 | 75 |
| A refused insert surveys at once | 24 | 38 |

| After that | Filling | Overload | While hosts join | A newcomer's part of its share |
|---|---|---|---|---|
| All rules | 0.7 | 1,112 | 19 | 1.00 |
| No staying at home | 43 | 1,366 | 850 | 0.86 |
| Never swamped | 0.7 | 1,314 | 835 | 0.83 |
| That, and surveys when figures lapse | 0.7 | 1,666 | 1,876 | 0.45 |
| No spare victims kept | 0.7 | 1,113 | 20, with 2% less held | 1.00 |
| No turns | 0.7 | 1,346 | 18 | 0.94 |

**Turns** were in no trial. Each insert of a backlog had ended its victims, and polled. The simulated clock cannot show that cost. On eight starved cores the worst second
was 16 s without turns and had not recovered at the end, and 3 s with them, recovering in 2 s. That run lost a worker to [a crash](bugs/figures-lapse-between-two-readings.md).

**A swamped worker** could at first claim nothing, so it shrank while its victims could not be renewed. It now claims again once it has lost a sixteenth. With twelve copies on four cores,
`test_a_cache_pays_a_debt_once_however_many_threads_insert[take]` failed 4 times in 48 before that, once after, and never under 0.4.0. The rest was [the test's fault](bugs/the-debt-test-counted-the-reserve.md).

All of `overload.toml` on 12 cores, 3 of them for devices, with the final code:

| Inserts a second | Take p99 | Held |
|---|---|---|
| 24,000 | 1.6 ms | 98% |
| 150,000, of which 146,000 were served | 3.7 s, with a median of 3 ms | 95 to 97% |
| 24,000 again | 22 ms in the first second, and then 1.3 ms | 97% |

## Open

That was one run. Two earlier ones collapsed to 11 to 19% held, as 0.4.0 did, while the machine's load average was over 200. One still surveyed every device when its figures lapsed, which is mended.
The other collapsed while the pool was first filling, with six requests an operation. **Only the rule for lateness applies before room is short,** so a roomy pool on starved cores can probably still collapse.

Large inserts, and those refused three times, still ask every device. On the simulated clock, holdings dip to 89% as an overload begins. `half-reboot.toml` [ran later](performance/machines-0.5.0.md#384-hosts-on-one-machine).

## Since then

[The next entry](the-onset-of-overload.md) traces the dip and the collapse while filling. It widens congestion, and deletes the swamped worker's margin.
The lags that gave 6.6 and 6.8 ms are measured again there.
