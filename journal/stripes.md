# Stripes, and the window

**Problem.** One connection is bound by one core at each end. A trial's extra connections tripled the speed, but shared one count of answers.
Their requests overtake each other, so a restore could then hide an acknowledged store behind one that was never answered.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a stripe is to the device | A session with its trunk's serial, so the next trunk replaces and drains them all | With independent seats, one twin could write on a stripe while the other read on the trunk |
| Counts | Requests and answers for each stripe, in the greeting and the testimony | A sum hides one stripe's loss behind another's request in flight |
| A stripe breaks with a request unanswered | All are hung up | Redialling one would need its own proof that the old stores cannot land |
| Overlapping pieces | The later one waits, unless it goes on the same link | A stripe for each address cannot be balanced |
| A write that has timed out | No other link sends until its pieces are answered | Holding back only overlapping accesses is less than the API promises |
| Who gets which piece | Each stripe works through a stretch, and halves the longest when it has none | In turn, they would have queued for one block at the device |

Two small loads on the trunk keep it a witness. One follows each stripe's opening, since a cloned process could join too. One follows any half second in which stripes moved data,
since a machine that is put back while it runs keeps its idle links. The Promela models still have two channels. Unit tests and the simulation cover stripes.
The simulation makes about eight stores on stripes in a seed, among its usual faults, and each worker of the history check writes 1 to 3 MiB now and then. Neither aims at them, so `StripedUnderFaults` cuts, holds up or fences every transfer that it makes, in 12 seeds.

## Figures

One worker, four cores at each end, writes/reads in GB/s, medians of three passes on a busy machine. Variants ran one after another, and identical ones differed by up to a third. [The runs](busy-and-stripes/one-worker.txt), and [their switches](busy-and-stripes/switches.patch) on 624d35a4.

| At 32 MiB | Rings | Encrypted |
|---|---|---|
| Before | 4.8/5.6 | 1.3/1.3 |
| The bulk channel alone, while links still copied each loan twice | 4.2/3.4 | 1.1/1.3 |
| With real loans and AES-GCM | 8.8/9.5 | 1.9/2.6 |
| **And stripes** | 13.1/13.0 | 6.8/8.3 |
| The trunk carries no share | 17.0/17.7 | 5.8/6.2 |
| 2 or 8 pieces under way on each, not 4 | 15.6/18.0; 12.7/14.2 | 7.5/8.0; 7.3/7.1 |

Striping 643 KiB gained nothing beyond the noise, for two to three times the CPU. So stripes begin at 1 MiB.

## The window

It doubles in each round trip that takes under four times the quickest, and otherwise halves, between 2 and 64 MiB. These are 256 MiB, encrypted, with a round trip of 2 ms. The relay shared the eight cores.

| Window | GB/s |
|---|---|
| Fixed at 4 MiB | 1.4/1.5 |
| Up to twice the quickest round trip | 2.3/1.9, and 2.6/2.6 |
| At least 16 MiB; 32 MiB | 2.9/3.3; 3.1/2.8 |
| **Up to four times the quickest** | 2.5/2.8 |
| Four bare sockets | 4.0 to 4.5/3.6 to 4.5 |

**A wrong guess** was that a larger window would close the gap. Four round trips gained nothing clear over two, and it stands at about 65% of bare sockets. The cause was not found.

## A full pool, and small accesses

Encrypted values of 2 to 32 MiB from 32 workers, in good GB/s, one run each.

| Pool and cores | Reads for each write | Tenure | Bare sockets |
|---|---|---|---|
| 8 GiB, 8 | 1 | 7.0 | 8.5 |
| 8 GiB, 8 | 10 | 7.3 | 9.2 |
| 20 GiB, 8 | 1 | 6.8 | 9.2 |
| 32 GiB, 16 | 1; 10 | 1.6; 1.9 | 7.4; 5.5 |

In the last row Tenure used 3 to 4 of its cores and the sockets 6 to 7, so other work probably had the rest. That does not explain the ratio. [On a machine of its own](performance/release-0.5.0.md) it was 65 to 70%, with one read for each write.

Against 0.4.0, taking turns, 1 KiB ran at 0.29/0.31 against 0.31/0.32 GB/s over rings, with ranges that overlap, and at 0.06 against 0.05 encrypted. At 16 KiB each median was higher.
