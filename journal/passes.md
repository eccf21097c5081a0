# Another host's values load by a pass

**A long letter brings a pass in place of its bytes, and its receiver loads them like its own.** The device runs each piece as a load by the sender.

## The problem

In a shared cache nearly every hit is another host's. Encrypted, those loaded at 57 to 73% of the speed of a host's own, for 30 to 50% more CPU.
The device pushed a letter in frames of 96 KiB on a connection for letters. So each byte was copied once more at each end, none ran on the lanes for transfers, and a value was never split.
A long get started up to three threads of its own, the couriers, each with more connections.

## The options

| Option | Outcome |
|---|---|
| Push the pieces on the bulk connection and its stripes | Not built. The device would choose the stripe and the pace, and a link would have to place bytes that it had not asked for. That is a second window, and a second kind of loan |
| Push as before, but on the lanes for transfers | [Lost earlier](pool-wide-cache.md#a-crowd-that-reads-flat-out): look-ups followed the letters there, and missed |
| Let the asker load under the holder's word | No. It would read whatever was stored there later |
| **The receiver loads each piece, under a pass** | Chosen. The pass stands where a block's word does, so the worker's transfers, stripes, windows, direct copies and digests did not change |

The owner's letter is still the only request that opens a block. The pass says only when, and on which link. It ends as a letter did: by a recall, a fence or a renewal, with either connection, or after 10 s.
No feature bit was needed. Users of 0.5.1 and of this release each refuse the other's devices, and a keeper receives only notes.

- **A fence waits for a piece.** A lane's section names the receiver, and is widened to the sender before that is judged. A section that concerned everyone would have made every fence wait for the lanes for transfers, which give way to other threads.
- **The receiver returns its pass.** Ending a letter by a count of bytes would save that request, but a piece is sent again when its link breaks.
- **Short letters keep their bytes,** and a keeper packs values of up to 16 KiB into such letters. With a pass for all, 256 values of 1,000 bytes took 2.1 to 2.2 ms, against 1.0 to 1.4.

## Measured

By `python/bench/prefix_speed.py`, at `06a6f354` and with passes, in turn, three times each, on a virtual AMD EPYC of 32 cores. Each end had four cores, or eight for eight workers.
A call loads about 32 MiB, or four values of 32 MiB. A load is 1 GiB for one worker on loopback, and otherwise 512 MiB. These are medians from C++, with CPU seconds for a GB over all processes in brackets. [Single runs](passes/results.txt) lie up to 37% from them.

| Second load, GB/s | Value | Another's, before | Another's | Own | Valkey, not encrypted: one connection; four |
|---|---|---|---|---|---|
| One worker | 643 KiB | 2.15 (2.50) | 2.80 (1.98) | 2.94 (1.93) | 3.55; 4.50 |
| | 4 MiB | 2.08 (2.53) | 3.07 (1.70) | 3.18 (1.71) | 3.09; 5.30 |
| | 32 MiB | 1.93 (2.48) | 3.11 (1.89) | 3.36 (1.83) | 3.88; 4.49 |
| Eight workers | 643 KiB | 4.54 (2.96) | 6.32 (1.82) | 6.32 (1.96) | |
| | 4 MiB | 4.15 (2.94) | 6.74 (1.70) | 6.23 (1.76) | |
| A round trip of 1 ms | 643 KiB | 1.62 (2.55) | 1.54 (1.83) | 2.40 (1.87) | |
| | 4 MiB | 1.50 (2.68) | 1.73 (1.79) | 2.63 (1.84) | |
| | 32 MiB | 1.82 (2.46) | 2.73 (1.55) | 2.66 (1.65) | |

| First load of another's, GB/s | 643 KiB | 4 MiB | 32 MiB |
|---|---|---|---|
| One worker: before, now, bare sockets | 2.20, 2.62, 2.21 | 1.91, 2.71, 2.48 | 1.91, 3.18, 2.27 |
| Eight workers | 3.16, 5.01, 5.74 | 2.48, 5.71, 6.08 | |
| A round trip of 1 ms | 1.66, 1.68, 2.55 | 1.50, 1.65, 2.69 | 1.68, 2.41, 3.05 |

| Second load of 384 MiB, GB/s: another's before, now, own | 643 KiB | 4 MiB |
|---|---|---|
| Python | 2.50, 3.65, 4.28 | 2.28, 4.36, 4.00 |
| LMCache's plug-in | 1.87, 3.19, 3.57 | 1.69, 3.80, 4.14 |
| SGLang's | 2.04, 3.95, 3.72 | 2.23, 4.15, 4.36 |
| vLLM's | 1.72, 3.87, 3.82 | 1.69, 4.05, 3.68 |

- **90% of a host's own, for 15% more CPU,** is met on loopback from C++. Python and LMCache at 643 KiB reach 85 and 89%.
- **80% of bare sockets on a first load** is met on loopback. That yardstick has four connections, and a worker has up to five.
- **Both are missed across 1 ms,** but for the first at 32 MiB, where a call is four times as long. Each call spends three round trips on the hints and the ask, while nothing moves. They explain about half of the gap, and the rest was not traced.
- **Valkey's targets are missed.** Bare encrypted sockets are slower than it too. In a profile the cipher and the kernel's copies came first, and no other part of Tenure stood out.

[One call from Python](passes/small_gets.py), in µs, on a Xeon that other work shared. These are the quiet runs:

| Another's | 64 B | 256 × 4 KiB | 64 × 40 KiB | 128 KiB | 643 KiB | 32 MiB |
|---|---|---|---|---|---|---|
| Before | 76 to 84 | 1,580 to 1,760 | 2,070 to 2,220 | 174 to 185 | 560 to 670 | 24,000 to 26,000 |
| Now | 75 to 84 | 1,640 in one run | 2,580 to 2,890 | 185 to 211 | 290 to 340 | 4,700 to 6,400 |

**So batches of values of 40 KiB take a quarter longer.** Each is now a request of its own, as a host's own are.

## What a first load pays for

[Timing each call](passes/first_calls.py) of 32 MiB shows a fixed cost, the same for a host's own values: 4 to 5 ms on loopback, and 17 to 25 ms across 1 ms. That is 2 to 5% of a load of 1 GiB.
By the code, it is the trunk's handshake and the three steps that move data to it, then each stripe's handshake and two probes, and then the window's growth. Stripes close after five idle seconds, and the next load pays their part again.

[Opening the stripes as soon as the trunk is open](passes/early-stripes.patch) saved 1 to 4 ms across 1 ms, and nothing on loopback. That is 1% of such a load at most, so it was left out.

## Reads did not become slower in 0.5.1

[The comparison that said so](performance/cost-of-0.5.1.md) ran each build by itself, three times. [This one](passes/releases.py) lets the builds take turns pass by pass, nine times, each on two clusters. These are the two clusters' medians, in GB/s.

| Read | 0.5.0 | 0.5.1 | With passes |
|---|---|---|---|
| 32 MiB over shared memory | 15.3, 16.0 | 16.3, 17.2 | 17.0, 17.1 |
| 32 MiB encrypted | 6.7, 6.9 | 7.4, 6.8 | 7.4, 7.1 |
| 643 KiB through the cache, over shared memory | 3.6, 3.6 | 3.6, 3.6 | 3.6, 3.7 |

Single passes of one build differ by up to 50%, and the two releases differ in no code that runs for each byte. So the 30% was most likely the machine's. This ran on a Xeon, which may not be the kind that showed it.

## What is left of `Lines`

The aim was to delete it and 600 lines. **Only about 70 went:** the couriers, their planning and the streaming of letters are gone, and the passes took their place.
`Lines` still carries hints, notes and short letters, on up to eight loops for each process. Two ways to be rid of it were sketched, and neither was built:

| Way | Why not |
|---|---|
| Notes on the worker's claims link | A keeper must listen at devices of 0.5.1, which take letters only on their own connections |
| One `Channel` to each device, on the worker's loop | Most of `Lines` is rules that would stay: membership, refusals, removed devices, and each call's patience. The seats would give way to a mailbox for each call, since no other thread may write to a greenlet's stack. An estimated 100 lines would go, and seven connections to each device in a process whose threads all get at once |

## Wrong guesses

- **A lone get of 128 KiB went from 160 to 460 µs, and the lanes' wake-ups were blamed.** The log showed both ends idle. The model charged `recall` as a mailbox command, as it does any op that it does not list, and the next call's hints waited behind that reply. It is now charged as a letter is.
- **Small values could be checked with the rest, at the end.** 256 of 4 KiB then took 10 to 25% longer than before. Each is checked as it comes.
