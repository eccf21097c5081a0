# Inserts into a full pool

Caches keep a pool full, so every insert evicts. In 0.2.0 that meant a refusal, a release and a search among the last free blocks, against every other worker.
At 100,000 inserts a second its p99 was 3 to 285 ms on one machine and 225 ms on 22, and with 1,024 hosts it was 8 to 12 s. Its reserves emptied below 1/32 free,
which is where they were needed. [The manual](../docs/users/reserves.md) has today's rules, and [the performance page](../docs/performance.md) the figures.

A worker that evicts already owns the blocks that it needs. So one CAS, from its own word to its own next word, can stand for a release and a claim.

## Four ways to use that

These were patches on 0.2.0, with 128 workers, 8 TiB and every insert written. Times are p99s from when an insert was due, the median of three alternating runs.

| Way | One machine, 4 devices | 22 machines | Table requests an insert | Devices' cores, unwritten |
|---|---|---|---|---|
| A plain claim at 88% full, for comparison | 1,271 µs | 12 to 15 ms | 0.99 | 3.1 |
| Free and claim in one request, and wait | 655 µs | 7.8 to 14.5 ms | 0.94 | 2.9 |
| **A stock of blocks whose renewal has been answered** | 194 µs | 0.7 to 1.3 ms | 0.05 | 0.4 |
| The same stock, by a free and a claim | 188 µs | 0.8 to 1.0 ms | 0.05 | |
| Give the victim's blocks out at once, and renew ahead of their first access | 193 µs | 0.9 to 1.1 ms | 0.68 | 0.4 |

The last needs no idle stock, and is better for large takes. But a block is then given out before the device has agreed, and `model/renew.pml` shows what that breaks.
A free and a claim need no change to the device, but cost two CASes, and leave a moment in which a rival can take the block.

## One way to get blocks

0.2.0 had two paths for claims and a third for refills, three detectors of silence, and two queues of drops. Now an *order* takes entries from the outbox or from the search, sends
the same CAS for each, and repeats for what missed. A claim after a drop, a claim with `evict` and a refill differ only in who gets the answer.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does `evict` run? | On the caller's thread, before the order. The middle only says how many blocks are lacking | Inside the order, it would run under the loop's lock, on whichever thread turns it |
| How does a take know to evict? | The middle leaves one signed number in the stock: what is in hand, coming or claimable, less the level. A take lowers it and a drop raises it | Asking the middle would take the loop's lock |
| What says "may not grow" with no manager? | For 250 ms after the devices refuse, what the worker then held. It decides only between renewing and searching | As a ground for refusal it would break "granted the moment that its rivals have stopped" |
| An order on a late device | A second attempt starts elsewhere, and the loser gives back | Cancelling the first: its CASes have an unknown outcome, so it must run on anyway |
| Releases after a broken link | A window that starts at 16 blocks and doubles with each answer | A fixed 256 let a worker that held 1,024 blocks come to own 4.17 million. With no window, each redial resent the whole backlog |
| Several reserves of one worker | One stock, whose caps add up | One each would need a rule for whose victims refill which |

## A silent device

In a prototype, one device of four was cut off for 2 s, which is 50,000 inserts, with round trips of 3 ms.

| Changes | p99 in the outage | Entries lost |
|---|---|---|
| None | 1.9 s | |
| Caches grow on two devices in turn | 1.8 s | |
| A late device's blocks are not stock | 0.3 to 4.9 ms, and 1.9 s in the worst second | 50,000 to 58,000 |
| Both | 0.15 to 0.27 ms | 24,000 to 25,000 |
| Both, and `evict` passes over late claims | 0.16 to 0.27 ms | 430 to 450 |

Spreading over all 16 devices took six times the requests, and limiting the victims of one take did not bound the loss.

## How large the stock is

A simulation compared a fixed level (86% of takes local at 32 blocks; 21% of the pool idle at 256 with 2,048 workers), TCMalloc's rule of doubling at a miss (99.4%), and
a multiple of what is taken while a refill is awaited (99.97%). The last was already 0.2.0's rule, so it stayed, without its cut-off.

## What went wrong

- **A silent device cost half of the cache** in the first test on the simulated clock. A late batch of claims counted as "coming" for the refill but not for the takes. So takes evicted
  to replace it, the refill saw no need to renew the victims, and they were freed. A late batch now counts nowhere. Besides, a take evicts at most twice its size plus its worker's debt, so no like mistake can wipe a cache.
- **An order that began on a device that was already late waited for it for ever.** Only the moment of becoming late looked at the open orders.
- **Renewals left once a round trip,** because each answer tended the stock again. That made 0.33 requests an insert at 3 ms, against under 0.2 once they wait for the tick.
- **A claim that could never fit made the next ones evict in a half-empty pool.** Its refusal set the ceiling at half its size. It also took the other claims' victims, and then freed them.
- **Reserves held 5 to 12% of a pool that was 90% full,** for seconds after a flat-out burst. Halving each second was too slow, and each worker's cap was a quarter of all that was free.
- **After an outage, takes missed for up to 250 ms** (0.3% of a 3 s phase). The returning device's blocks counted as stock, but the worker waited for its next turn to ask whether its host still lived.
- **One take ended eight late victims** where four are promised. The take and the claim that it fell back on each had a count. The independent check found it.

## A congested network

With 1,024 hosts on 82 machines, and a million inserts a second, the first run never filled its pool. Every device's tunnel was at 100% of its core, and a write took 40 ms.
Each part of the worker made that worse. Refills kept their 25 ms, with a packet for each device that had victims. A reply was late after at most 50 ms, so
workers moved orders to further devices, and then had victims there too. A batch was late after 5 ms, so takes evicted with a tenth of the pool free.

| One run each, on the same machines | Full: p99 | Takes with no round trip | CASes that missed | Packets an insert | Held | Devices' cores |
|---|---|---|---|---|---|---|
| Fixed times | 70 ms | 98.8% | 35% | 0.40 | 94.7% | 34 |
| The interval follows the refills' wait, and a link that is always slow is not late | 2.8 ms | 99.75% | 0.5% | 0.25 | 98.4% | 15 |

The second run also had a change to the choice of device, which keeps workers off one that queues. The machines were given back before each change could be run alone.

That looked like a cure, and was only a wider margin. The finished code had p99s of 291 and 650 ms on one set of 82 machines, and 3.7 ms on the next. In the bad runs the roomy phase, at two million
operations a second, already missed a third of its CASes, and the pool never recovered. Nothing sheds load, and beats queue behind everything else on a full link. [The figures](performance/machines-0.4.0.md) are the place to start.

## The devices' cores

Unwritten inserts at 100,000 a second cost four devices 0.83, 0.88 and 0.89 of a core in all, against an aim of 0.5. This is `perf` on the devices during the first of those runs, in `inserts/unwritten.toml`.

| Part | Cores |
|---|---|
| Claims threads, in the kernel: sleeping, waking and TCP for 14,000 packets a second | 0.51 |
| Claims threads, in Tenure's code: 450,000 CASes a second, and polling | 0.12 |
| Claims threads, in the C library and the clock | 0.04 |
| Beats and polls, in the kernel | 0.09 |
| The rest, the log included | 0.12 |

A third of the first row is one function, `finish_task_switch`: a thread that wakes on an idle virtual core. Each device gets a packet every 285 µs, so nearly every packet pays that.
Only fewer packets would reach the aim. Refills every 50 ms in place of 25 should halve them, but would double the stock, to 1% of the pool where 0.75% is allowed.
A third of a core is worth less than 40 GiB, so that was not built.

## A take's cost

The limit that it is held against is `malloc` and `free`, at 14 to 17 ns on these machines. `take_speed` ran on two virtual machines of 8 cores, twice on each, with the builds in turn.
Each row adds one change. Times are for a take and its drop, in ns.

| Change | In bursts that the stock covers | Flat out | Four threads, on the clock | Four threads, all CPU |
|---|---|---|---|---|
| 0.2.0 | 214 to 232 | 353 to 419 | 680 to 974 | 1,570 to 2,160 |
| The stock's own spin lock, and renewal | 152 to 180 | 192 to 278 | 434 to 515 | 1,990 to 2,350 |
| A dropped holding stays with its caller | 163 to 182 | 196 to 258 | 380 to 493 | 1,730 to 2,240 |
| Waiters pause for 128 turns, not 8; the middle collects only when woken | 150 to 184 | 163 to 182 | 256 to 404 | 1,230 to 1,870 |
| The exact clock is read only when the coarse one has moved | 132 to 155 | 135 to 149 | 207 to 306 | 960 to 1,460 |
| The holding keeps the library alive, so a claim changes no shared count | 107 to 155 | 87 to 129 | 182 to 225 | 860 to 1,000 |

The first three rows are of one run, and the others of later runs on the same two machines. Of the fourth row, the longer pause alone (256 turns) gave 147 to 175 ns flat out
and 206 to 284 on four threads, so collecting only when woken gained nothing that could be measured.

- **Wrong guess: the holdings' trips between cores were the cost.** Keeping them with the caller gained nothing by itself. It stays because the last row rests on it.
- What is left on one thread is two exchanges on the lock, about 45% of the stock's samples, and the clock. That is 7 to 9 times the limit, against a target of 6.
- Four threads miss their target of 15 times by far: 60 times in CPU, and 13 on the clock. Three of them spin while one works. Pausing for 2,048 turns gave 860 to 1,040 ns of CPU against 1,100 to 1,320 for 256,
  but makes a take that meets the middle wait 40 µs. Only a shelf for each thread would cure it. A prototype of that reached 69 times, and strands 2 MiB for each entry.
  A worker of `rack.toml` takes 1,600 times a second, so it was not built.
