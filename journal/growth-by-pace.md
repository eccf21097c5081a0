# Growth by pace, and an end to the last race

**Problem.** Once [inserts only renewed](only-renewing.md), takes waited 0.3 to 0.7 s while a pool filled on machines that stall, and 2% of a full pool lay spare. Three placement tests were near their limits.

Figures are from `placement_speed` unless they say otherwise. Its machines can now stall: for up to 60 ms at a time, and 30% of the time.

## The wait as a pool fills

`main-job.toml`, with round trips of 3 ms and devices that serve 12,000 packets a second. With 70,000 the wait hardly shows, so the replay needs devices that the race can saturate. These are take p99s in ms, of the two worst half seconds, from one run each.

| | |
|---|---|
| `e60bdec0`, before inserts only renewed | 137, 128 |
| `ce8cca9a` | 601, 418 |
| **A lost race sets the ceiling by the order's age,** and not by one look's time | 168, 119 |
| And **a refill keeps what it has won** | 103, 85 |
| Or **from 1/16 free,** and not 1/32 | 72, 66 |
| An insert gives up at its first lost race (lost) | No change |
| A refill under way counts as no credit (lost) | No change |

A refill that kept losing still counted as blocks to come, so no victim ended and the stock ran dry. Every take then searched by itself, and 83% of their CASes missed. A look seldom took the 50 ms that would have set a ceiling.
With the three in bold, at a quarter of the size and four seeds, the worst half second had 77 to 176 ms, against 272 to 319 before and 121 to 179 in `e60bdec0`.

**The pool never filled more slowly.** Both commits gain 3.2% a second in `capacity.py`, which is every insert. They start from different levels: the benchmark's first fill ends at a worker's first refusal,
and with no figures yet the reserves of quick workers held all the free room. 0.5.1 began at 88% and `ce8cca9a` at 86 to 91% on ten quiet cores, and at 96% on busy ones.

## Spare blocks

An order aimed for three times a count that added up over orders, and that a reserve raised by a whole interval's takes at once. It now aims by the inserts' pace, and that aim is also what the outboxes may keep.
While slow hosts catch up in the main job, programs hold 96.9 to 97.4% of the pool, from 95.7 to 96.3% (three seeds, a quarter of the size).

## The three tests, over seeds

| Test | Limit | `ce8cca9a` | Now |
|---|---|---|---|
| A pool runs out of room calmly: held, % | Over 97 | 97.0 to 97.6 | 97.5 to 97.9 |
| Its p99, ms | Under 50 | 0 to 22 | 1 to 9 |
| A burst: inserts that still wait | Under 100 | 0 to 1, and up to 1,653 in builds near it | 0 to 1 |
| The same, 2 s earlier | | 4,800 to 7,800 | 900 to 3,100 |
| A newcomer's part of its share | Over 0.9 | 0.91 to 0.98, and down to 0.86 in builds near it | 0.93 to 0.98 |

"Now" has eight seeds, and so has the first test. The others had four before.

- **The burst** gains from what no longer lies spare: a 24th of a worker's blocks may now be under renewal, and not a 32nd. Caches still keep only 92 to 94% until the backlog is gone.
- **The calm pool** had a p99 of 55 ms in one seed, until a race for the last 32nd was given up after 3 ms.
- **The newcomer's margin stays thin.** All its inserts come to about 1.04 shares, and it evicts for a tenth of them while room is first made. Its worst seeds, 0.84 and 0.85, came before spare blocks were kept for as long as they were ordered ahead: about a quarter of what it won was freed again.
  Aiming for three orders' use gave 0.79, and for ten left too much idle. Sixteen orders at once, a larger aim after each victim, and ordering sooner were lost in the seeds' spread.

## Past capacity, on real processes

`tests/speed/overload.py`, with all devices on one core and 256 workers on nine more, beside other work on the machine. Each row is one run, and no older commit ran in turn.
The first four were before the last two changes above, and their rates were found by a climb. Noise kept those rates far below what the core can serve, so their peaks are mild. The other rates were set by hand.

| Way, devices | Rate × peak | In time, of the rate | Kept | Seconds late afterwards | Targets |
|---|---|---|---|---|---|
| Takes, 4 | 8,000 × 2; × 5 | 201%; 500% | 99%; 97% | 0 | Met |
| Takes, 16 | 10,600 × 2; × 5 | 200%; 476% | 98%; 96% | 0 | Met |
| Takes, 4 | 20,000 × 5 | 211% | 95% | 0 | Met |
| Takes, 16 | 20,000 × 5 | **86%** | **94%** | 1 | Missed |
| Claims, 4 | 12,000 × 5 | 252% | **91%** | 0 | Missed |
| Claims, 16 | 8,000 × 5 | 218% | 96% | **5**, at a p99 near 100 ms | Missed |
| Takes, 16, with faults | 15,000 × 2 | 168% | 90%, with a tenth of the hosts killed | 0 | Met |

No rate holds 1 ms on [64 devices](bugs/a-congested-pool-served-nothing.md). With a quarter of 16 devices pausing for 90 ms in each 100, take p99 was 2.9 to 4.3 ms in three runs, against 0.3 in a calm one and 41 to 44 [before](news-in-replies.md#lateness).
That gain came with reserves that go by pace. **Twice a calm run's is still missed.** On the simulated clock it is met, and the difference was not traced.

## What stands in the way

A worker comes to lie on 8 to 10 of 16 devices within seconds, since room is made where the givers lie. In a backlog a round trip is the workers times those devices, over the packets a second, and each round renews a 24th of a worker's blocks.
Moving victims home would cut the round trip itself, and was not tried.

Turns and the ceiling both stay: one bounds the victims that have ended, and the other the searches. So do both measures of a stall in `Lateness::judge`, since [each alone failed a test](news-in-replies.md#lateness).
