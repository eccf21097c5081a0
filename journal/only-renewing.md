# An insert in a full pool only renews

**Problem.** On starved devices a full pool collapsed. A worker forgot a refusal after 250 ms and a share after 500 ms, and each of its inserts then searched, raced and surveyed by itself.
A trial in which crowded workers only renewed ended that, but a newcomer got 26 to 71% of its share: its growth came by refills, which the reserve's cap holds to 2% a round trip.

**Choice.** A worker that meets a limit keeps a *ceiling* for as long as its inserts go on (`middle/growth.cc`). Growth is an order in the background, sized by the inserts' pace, whose blocks go to the outbox as if they had been victims.
It replaces being swamped, the rest after a slow race, the late refill, and three ways of keeping spare victims. **It is no smaller:** about 250 lines more. The turns stay, and so does evicting by the facts, for large claims and runs.

## On real processes

`tests/speed/overload.py`: 64 uneven hosts of 4 workers, claims of 1 to 512 blocks, 16 devices on one core of a quiet 32. The commits b0e321d1 and 56d8ef5f took turns, three runs each. The later fixes were not timed.

| | Before | After |
|---|---|---|
| **`claim(evict=)`, 4,000 a second and then 40,000 for 3 s** | | |
| p99 of the second before the peak, ms | 4,698; 2,259; 6,807 | 14; 11; 98 |
| Packets an insert then | 2.9; 3.4; 3.1 | 2.0; 1.9; 2.0 |
| Served at the peak, thousands a second | 15; 29; 8 | 34; 31; 27 |
| Of those within 100 ms | 0; 1.7; 0 | 5.5; 3.5; 0.9 |
| The least held, of the pool | 92%; 91%; 91% | 90%; 89%; 90% |
| The poorest host's part of an even share | 45%; 58%; 47% | 64%; 64%; 61% |
| Seconds afterwards with a p99 over 100 ms | 5; 3; 5 | 0; 0; 2 |
| **Takes, 15,000 a second and then 150,000** | | |
| Held before the peak | 97.6%; 97.9%; 97.7% | 95.1%; 95.8%; 95.9% |
| Served at the peak, thousands a second | 26; 24; 32 | 34; 41; 45 |
| Of those within 100 ms | 13; 10; 8 | 12; 11; 11 |
| The least held, of what was held before | 86%; 87%; 89% | 95%; 93%; 94% |
| Seconds afterwards with a p99 over 100 ms | all 5 | all 5, for the backlog |

So the collapse is gone there, and **the targets are missed**: 90% served in time, 95% kept, and recovery in a second. The rates were guesses, and not the best that hold 1 ms, which for claims is under 4,000 on that machine.
While slow hosts catch up, takes hold 2% less of the pool than before: it lies spare in their outboxes.

Single runs of the new code on ten cores of a busy machine:

| Way, devices | Peak, thousands | Served | In time | Kept | Late afterwards |
|---|---|---|---|---|---|
| Claims, 4 | 50 | 50 | 50 | 99% | 0 s |
| Claims, 16 | 30 | 30 | 27 | 95% | 0 s |
| Takes, 16 | 100 | 86 | 62 | 91% | 0 s |
| Takes, 16, with a tenth of the hosts and a manager killed, and a device paused | 40 | 39 | 38 | 91% | 0 s |
| Takes, 64 | 40 | 2 | 0 | 57% | all 5 s |

The last was late from its first second, at 4,000 a second and 30 packets an insert. **64 devices on one core still collapse,** and it was not traced. On the quiet machine that case did not finish with either commit.

`capacity.py evict/1 --hosts 16`, at 10,000 a second, in turn with 0.5.1 on the busy machine: an insert took 1.08, 1.11 and 1.12 packets, against 1.53, 1.51 and 1.49,
and 36, 37 and 26 µs of the device, against 46, 47 and 47. That includes all other changes since 0.5.1. Neither held 1 ms there, so the rate that a core holds is not known.

## On the simulated clock

An eighth of `overload.toml`, by `placement_speed`. The figure is the newcomer's part of its share after 5 s, where all workers can send 6,000 or 8,000 packets a second.

| Growth | 6,000 | 8,000 |
|---|---|---|
| By inserts and refills, as before | 0.68 | 0.90 |
| One order, for three times what is used while it is awaited | 0.53 | 0.75 |
| The same, but its aim falls by a quarter with each order, and not by half | 0.67 | 0.94 |
| Three orders at once for a worker that is owed much | 0.71 | 0.89 |
| Both | 0.93 | 0.91 |

Others give up a little on every device, so one order a round trip cannot keep pace. An aim of 16 times reached 0.80, and left 2 to 5% of the pool idle.

A burst of 37,500 inserts in a second, with 3,500 packets a second. The figures are the inserts that were still waiting 5 s later.

| | Waiting | Least held |
|---|---|---|
| Before | 7,755 | 88% |
| The ceiling alone | 27,598 | 82% |
| A backlog waits for a late device, renewals that come too late are kept, and a device's return lifts no ceiling | 5,809 | 86% |
| Turns count by what the worker holds, since a slow worker's share may be four times that | 3,122 | 90% |
| A survey asks no device again while another has yet to answer | 2,010, from 7,220 | 89% |
| [Turns given in bulk](only-renewing/turns-in-bulk.patch) (lost) | 1,548 | 90% |
| A 24th of the worker's blocks under renewal, and not a 32nd (lost: a lone cache kept under 95%) | 0 to 115 | 89% |

With hashed homes the backlog is just cleared. **That test and the newcomer's are near their limits:** with four orders at once 198 inserts were left, and with six none. The six was chosen by those tests.

## Wrong guesses

- That searches were the load. With them gone, false lateness still collapsed the pool: each late device cost a second attempt, more victims, and then a survey.
- That a stricter choice of devices would keep workers at home. They lay on 7 to 11 of 16 either way, since room is made where the givers lie.
- That renewing a reserve's crumbs would matter. It changed nothing measurable.
- That any lost race on a nearly full device may set a ceiling. The simulation caught a take that evicted beside 3% of free room, so only a slow race does.

## What stands in the way

A slow channel carries one packet at a time, so a round trip grows with workers times the devices that each lies on, and a worker may have only a 32nd of its blocks under renewal. Next to try: move victims home, and renew on one device at a time.
With no manager a worker looks at every device in 0.75 s, which is more packets than with one.
