# Congestion costs time, and not a fence

**Problem.** On 82 machines, with each device's link held to 90 Mbit/s, 609 healthy hosts were fenced, most inserts timed out, and at the end the table and the workers
disagreed on 66,882 blocks. With no limit, two runs of three had a take p99 of 291 and 650 ms, against 3.7.

**Method.** `tests/speed/congestion.py` runs 96 hosts and 2 devices in network namespaces, each device behind a queue of 200 ms. Unless a figure says otherwise, the links carry 10 Mbit/s
and 20,000 written inserts a second are offered. Their requests alone would fill the links at about 6,600. *Goodput* is the inserts written each second once the reserves are spent, from temporary counters
in the device. The 32-core guest was busy with builds, at a load of 40 to 200, so counts are good and times under 100 ms are not. Figures are of single runs unless they have a range.

| With the managers' traffic spared, three runs of each, side by side | Before | After |
|---|---|---|
| Connections dialled in 18 s | 17,400 to 17,800 | 970 to 1,220 |
| Inserts granted each second | 1,170 to 1,180 | 3,850 to 3,980 |
| Healthy hosts fenced | 0, 0, 1 | 0 |
| Median claim in the 4 s after the limit is lifted | 1.7 to 3.2 s | 7 to 19 ms |

## The 66,882 blocks

The same showed here, and it was no leak. With the load over and the limit still on, 89,000 blocks belonged to live slots and to no program, and the count *grew*. When the limit
was lifted it fell to exactly 0. They were releases of closed reserves and of claims whose callers had gone, in a backlog that could not drain. A merge read the table only once, so it also
counted releases that were merely under way: 34 blocks in a later run, with the link free. It now reads again for 15 s, as a run on one machine does. The 82 machines' records were not kept, so that this was their cause is an inference.

## Hanging up kept the link full

A channel hung up when no byte had moved for a fixed time. But a socket takes at once what a thin link needs seconds for, so a large batch of CASes looked dead while it was being delivered. The closed socket
went on sending it, and the new one sent it again. Beats hung up after 200 ms, which is less than one round trip in such a queue, so every agent dialled four times a second and never got through.

Five changes were made together, and not measured apart. Acknowledged bytes and the steps of a handshake count as progress. A hang-up is a reset. A wait that ends well buys more patience. And while a beat is
unanswered, the next ones go over the agent's second connection.

| | Dials | Hosts fenced | The backlog, with the load over and the limit on |
|---|---|---|---|
| Before | 11,600 in 12 s | 4 | Grows |
| After | 880 | 0 | Drains |
| Before, at 3 Mbit/s with a queue of 60 ms | 15,100 in 14 s | 37 | |
| After | 2,300 | 0 | |

At 3 Mbit/s a quarter of the packets were lost, and the longest gap between a host's beats was 1.0 to 1.5 s. The longest in any run was 2.3 s. That is too close to 3 s for a pool with 85 times as many
pairs of host and device, so managers also hold off while beats keep coming late. No run here needed that rule, and only unit tests show it at work.

| Way | Verdict |
|---|---|
| Count any request of a host as a sign of life | A paused agent whose workers run on must be fenced, since nobody would clean up after them. Not built |
| Beats by UDP | No backoff, but a new port, and a new way to prove who sent them. Not built |
| The agent asks for grace when its beats are slow | The request is what does not get through. A manager sees all hosts at once. Not built |
| `TCP_THIN_LINEAR_TIMEOUTS` | The longest gaps were 1.2 and 1.4 s with it, and 1.0 and 1.5 without. It made a quarter more timeouts. Taken out again |
| Workers never hang up | A tenth more goodput, but a dead path would hold them for a minute |
| **Beats that came late excuse a silence, for 30 s at most** | It counts polls, and one late beat buys nothing. A host that dies during congestion keeps its blocks for longer |

## Upkeep that grew with the trouble, or with the pool

Counting each kind of request at the device showed five. The last column is arithmetic.

| What | Mend | On one device's link, with 1,024 hosts |
|---|---|---|
| When congestion made the managers' report 1 s old, every agent loaded all the head records | The slower an agent's own load, the older a report it takes | 270 Mbit/s |
| Every agent sent 16 KiB every 5 s, to find paths that lose large packets. Agents that start together sent together | They take turns, at four a second. Such a path is now named within 256 s in the largest pool, and not 5 | Bursts of 16 MiB |
| Every worker loaded 7.7 KB of requests a second, from each device that it has blocks on | It loads 3 places of 32, until all three have been needed. Loading each place's first word would have logged 32 accesses | 16 to 126 Mbit/s |
| A reserve loaded the whole header four times a second | 360 bytes in place of 1,216 | 10 Mbit/s or more |
| A manager gave up a round of shares after 250 ms, and sent the next round's load behind it. 72 had queued | It waits for that device. No gain was measured here | |

The probes took longest to find, since the counters left that connection out. At 60 Mbit/s and 8,000 inserts a second, the take p99 was 2 to 9 ms in most seconds and 110 to 250 ms in every fifth. I blamed
figures that lapse, and then reserves that shrink in step. Changing either left the period as it was. Taking turns removed it, and took the goodput under overload from about 2,500 to 3,200.

## Claims whose callers had gone

Every waiting claim was under way. So looks grew to 30 KB, their candidates were stale on arrival, and grants came after their callers' timeouts and had to be released.

| | Goodput of takes | Of evicting when refused |
|---|---|---|
| No window | 400 to 1,800, falling | 400 to 900 |
| A window that shuts to 8 after an attempt of 100 ms | 2,200 to 3,100 | 900 to 1,900 |
| One that shrinks after 500 ms | 2,300 to 2,800 | 1,600 to 3,000 |
| **The same, but it binds as soon as attempts take 100 ms** | 2,100 to 2,900 | 1,300 to 2,300 |

The first would hold a path that is merely far to 8 claims a round trip. The second let in all that came before the first slow attempt had ended, and on a simulated link that was seconds of work. There, at five times
the link's rate, no window grants nothing, and the last grants 63% of what the link could carry.

## Races that fed themselves

With 35 Mbit/s for 8,000 inserts a second, the links have little to spare. After 5 s at 5 Mbit/s, the old code had not recovered 22 s later. With the mends above it recovered in 7 to 8 s, but into
the state of the 82 machines' bad runs: a steady take p99 near 300 ms, with a third of the CASes missing. Lost races add requests, the queue grows, and more races are lost.

| | Take p99 in a typical second, once recovered |
|---|---|
| Nothing more | 290 to 340 ms |
| A worker keeps to its share after its figures have lapsed | 0 to 360 ms, in spells. Even more CASes missed |
| A worker that loses a race after 100 ms renews for 1 s, unless it is owed much | About 170 and 320 ms |
| **The same, owed or not** | 35 to 100 ms |

## What is left

- Goodput under overload is about half of what the link could carry. The rest goes on retransmissions, lost races, grants that come too late, and upkeep.
- A quarter of the CASes still miss on a link with little to spare.
- The managers' own loads were not cut. By arithmetic two of them take 50 Mbit/s from each device of a full pool of 1,024 hosts.
- A host's own saturated link was not tried, only the devices'.

## On 82 machines

These runs came before the changes above. [Another page](performance/machines-0.4.0.md) has those after them: takes had a p99 of 2.3 and 2.5 ms, and the same cap fenced nobody. The machines were others, and the changes were not run one by one.

| Inserts by | Claim p50 | p99 | Waited for no device | CASes missed | Timed out | The devices' cores |
|---|---|---|---|---|---|---|
| `take(evict=)` | 102 µs | 3.7 ms | 99.6% | 4.5% | 0 | 17 |
| The same | 141 µs | 291 ms | 96.6% | 19% | 0 | 30 |
| The same | 137 µs | 650 ms | 96.1% | 24% | 1 | 30 |
| `noop` | 54 µs | 1.4 ms | | | | |
| Evicting when refused | 197 ms | 7.3 s | | 58% | 24,526 | 35 |

**At this size the tail depends on the network having room to spare.** Where it has none, refills come late and takes fall back on claims. Programs that evict when refused
get calls that time out, so use reserves.

**A saturated network can get healthy hosts fenced,** since heartbeats share it. With each device's link held to 90 Mbit/s, 609 hosts were fenced for silence, and most inserts timed out.
No block was held twice and no stamp changed, but at the end the table and the workers still disagreed on 66,882 blocks. The third run above also failed the benchmark's checks, with no such limit.
Its report was not kept, so which check failed is not known.
