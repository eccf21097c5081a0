# Chores: what a worker and an agent cost between calls

**The problem.** With eight workers a host, each makes only 195 inserts a second, and in 0.4.0 sent over 100 requests a second beside them. At 64 hosts that put take p99 at
five to six times the load generator's own, on 23 cores. No function was hot. A wake-up costs a virtual machine 25 to 30 µs, so the count of wake-ups and packets is the cost.

## What was built

| Change | Rule | Gain by itself |
|---|---|---|
| [One sleep a timer](bugs/two-wake-ups-for-each-timer.md) | | Half of a timer's CPU |
| Watch | A channel with no request waiting has no timer | A worker's wake-ups, 86 to 57 a second † |
| Spin | A loop polls sockets only while a call waits | Workers' cores, 4.9 to 4.3 † |
| Lease | It is renewed at half, or from 375 ms with a refill | A worker's packets, 36 to 30 † |
| Steady | A settled worker stores its record every 250 ms | 36 to 29 † |
| Pace | A refill for every 16 takes, from 25 to 125 ms, within three quarters of the cap | A fixed 100 ms cut control requests by 38% † |
| Grid | A worker's timers fall on multiples of 250 ms (`next_chore`) | Not measured apart |
| Ride | An agent's looks leave in its beat's packet | Daemons' packets, by 24% † |
| Once | Its timers share the beat's tick, and replies gather for 1 ms | Its wake-ups, 87 to 54 † |

† From prototypes that had a switch for each. The final code was measured only in groups.

The prototypes had five traps.

- To restart the watch at each request asked the socket for its progress, a system call on every claim. It now starts without.
- That new timer would also make each asynchronous call wake the library's thread. So while other threads send, it sleeps for 50 ms at most.
- A program with no thread that polls every 400 ms would lose a lease that is renewed at half. So it asks two of its own turns ahead.
- Figures last 500 ms, so a look every 250 ms leaves a late manager little slack. Old figures, a debt or a refusal bring back the 100 ms.
- An agent that looks for dead workers less often is slower if the socket closes before the lock. It looks again 20 ms after a close.

**The price.** Reserves hold 1.0% of the pool, not 0.5%. A slow worker's drop waits up to 125 ms, not 25. A settled worker hears of a newcomer up to 150 ms later.

## The test that the timers broke

`RefillsAgainAfterStallsWhileAClaimWaited` ended by checking that the reserve was not empty at that instant. One device there lags 20 ms. Whenever refills come from it, 16 blocks
arrive every 40 ms and are taken in 16, so the reserve is empty 60% of the time. Which device serves depends on when it last seemed late, and so on the timers' phase.
On 0.4.0 the same check fails after 9 of the 40 stalls, though not the last. So the test had passed by luck. It now counts the takes that are served after every stall.

## 64 hosts of 8 workers

`tests/speed/eight_workers.py`, on a quiet AMD EPYC guest of 32 cores, at 100,000 stamped inserts a second. The ranges are of three alternating runs; times are p99s in µs.

| | Take | Until written | Packets an insert | Cores |
|---|---|---|---|---|
| `noop` | 90 to 115 | | 0 | 2.1 to 2.7 |
| `echo` | 156 to 177 | 277 to 326 | 1.03 | 9.9 to 10.7 |
| 0.4.0 | 541 to 598 | 1,237 to 5,277 | 1.49 | 22.7 to 23.5 |
| 7061a739 | 265 to 310 | 559 to 679 | 1.27 | 16.1 to 17.4 |
| The same, with long-tailed sizes | 751 to 1,045 | 1,433 to 89,189 | 1.48 | 21.2 to 22.8 |

The aims were twice `noop`'s take, twice `echo`'s time until written, and 1.25 times its CPU. **All three were missed:** 2.7 to 3.1, 2.0 to 2.2, and 1.6 to 1.7.
`echo`'s own take is 1.5 to 1.8 times `noop`'s. At 12 hosts on 8 cores the CPU was 1.14 to 1.27 times `echo`'s, so small runs flatter it. My guess is colder caches among 512 processes,
each with four busy sockets where `echo` has one. That was not measured.

With long-tailed sizes, 5% of takes are plain claims. The cap of 2% leaves each reserve 163 blocks, on two devices, and 1% of the sizes are over 140.
On paper, dividing the cap by use would save only 28% of those misses, and needs a new field in the record.

Through paused hosts, a device's restart and a rolling restart, the worst second was 558 and 704 µs in two runs, against a steady 270 and 365. Refusals were 0.00%.

A later commit, ea80008b, which has the rules for overload too, got one run of each, on a host that kept the guest's cores waiting for 74 and 94 s in all (before: 1 to 6).
Take p99 was 1,502 µs, and 2,572 with the long tail, beside 210 for `echo` and 131 for `noop`. Under faults its worst second was 11,613 µs, while hosts were paused, against a steady 1,091.
Those runs cannot tell the host from a regression. [Alternating runs](performance/release-0.5.0.md) later showed that it was the host.

One worker's plain claims, one after another, took 16.5 to 18.8 µs over TCP there (0.4.0: 16.7 to 19.3). Over a ring they took 4.1 to 4.6 µs (0.4.0: 3.2 to 3.5).
On a busy machine that gap was 0.4 µs, and was there by e7d82c26. The watch's timer, which each such claim now sets and cancels, is a suspect.

## A long tail under the cap

A take is cut from one device's blocks, and it went to the device with the most. That kept the two shelves even, so 163 blocks served no take over about 70.
And a take that missed renewed a part and searched for the rest, which is two round trips. These are of an eighth of `eight-heavy.toml` on the simulated clock:

| Each with the chosen ones above it | Takes that wait | p99, in round trips |
|---|---|---|
| Before | 4.4% | 2.3 |
| Up to 512 spare victims, not 64 | 4.5% | 2.3 |
| **Cut from the smallest shelf that suffices,** while takes are large for the cap | 1.9% | 2.2 |
| Refill at three quarters, not half, for 17% more packets | 1.8% | 2.1 |
| **Renew all of a take that misses** | 1.9% | 1.3 |
| Up to 512 spare victims, which a cache loses early | 1.9% | 1.1 |

On 32 cores, [three alternating runs](performance/eight-workers.txt) had 2.0% of takes wait, against 4.2%. Take p99 was 457, 649 and 1,178 µs, against 526, 610 and 873, in the order of the time that the host stole.
So the gain in time is within the noise: the two quietest runs differ by 13%. **It is still 4.5 times `noop`'s at best.** A p99 with no round trip needs under 1% of takes to miss,
so nearly 200 blocks on one device for each of 512 workers. That is 2.4% of the pool with nothing in use, and the cap is 2%.

## Where the rest goes

`eight` itself did not change: 286 to 369 µs and 16.6 to 17.4 cores, beside `echo`'s 153 to 194 and 9.9 to 10.9, and `noop`'s 88 to 114. Twice `noop`'s take would be within a fifth of `echo`'s own.
Of the 6.5 cores above `echo`, workers have about 4.5 and devices 1.5.

A profile of half that load, on a busy machine, was flat. No function of the library had over 2% of the workers' time, except the two that poll for a reply. A write takes about 120 µs where `echo`'s takes 70, and a worker polls meanwhile.
The hottest of the others are first touches after a sleep: `malloc`, the loop's lock and `Stock::take`. To test that, the heap was put on huge pages with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.
Cores fell by 5, 2 and 6% in three pairs of runs. That is the program's choice, and not the library's.

Through the faults, the worst second was 2.2, 1.8 and 2.8 times the steady p99, with 0.00% refused.

Refilling one device at each tick would save half of the refills' packets, which is a tenth of all. It needs twice the stock, which the cap does not allow, and was not built.

## 1,024 hosts

`SLOW=2 tests/links/upkeep_costs.py 1024x16x2 --states full`, once for each. The gain includes packed frames, home devices and resting agents.

| | 0.4.0 | ea80008b |
|---|---|---|
| One device's packets a second: agents, managers, workers | 16,686; 5,843; 13,223 | 4,312; 753; 4,539 |
| Its Mbit/s, in and out | 21.2; 88.9 | 9.2; 6.6 |
| Cores of a device, and of a manager | 0.74; 0.31 | 0.23; 0.15 |
| Of an agent, and of a worker with its generator | 0.0074; 0.0057 | 0.0018; 0.0021 |
| Cores in all | 31.7 | 10.1 |
| The pool's blocks that were owned | 100% | 97% |

## What lost

[naps.patch](chores/naps.patch) has these switches. The machine was of the same kind, and each row is one or two runs; two runs that the host disturbed are in brackets.

| Variant | Take | Until written | Cores |
|---|---|---|---|
| As built | 287, 299 (691) | 596, 625 (3,007) | 16.6, 16.8 (19.9) |
| Sleep for a lone write's reply, `GAP=200` | 293 (798) | 766 (7,850) | 16.6 (18.7) |
| Nap for it, so that the device need not wake the worker, `NAPC=70` | 376, 849 | 811, 2,344 | 19.0, 20.6 |
| Nap for refills' replies, `NAPU=300` | 319, 360 | 661, 7,548 | 17.4, 18.4 |
| Poll for 200 µs, and go on trying | 303, 309 | 604, 632 | 17.1 |
| Pace within the whole cap, `PART=12` | 278, 368 | 569, 814 | 16.2, 17.6 |
| A packet earns the device no polling, `EARN=0` | 306 | 733 | 17.9 |
| It earns 80 µs | 301 | 531 | 17.4 |

**Wrong guesses.** That 512 workers which poll keep each other from the cores: a sleep costs as much as the polling that it saves, and a nap more.
That a nap would gather a refill's two replies for free.
