# Threads on demand, and fair time

**Problem.** Each of a device's threads had its own connections, and polled once it saw a few thousand requests a second. So the device used
5.5 cores at 20,000 operations/s, and 8.3 at 200,000, of which a profile showed under three to be work. Each thread also gave every connection an
equal round, so one host with 30 busy workers made another's claim and release take 590 µs in place of 50.

**Method.** Figures are from 32-core AMD EPYC guests over TCP, as the median of three runs that alternate with release 0.1.0 ("before"). Other guests
kept the cores waiting in some runs, so CPU figures are steady and p99s are not. The commands are `scripts/measure.py cost refill single`,
`python/bench/sharing_speed.py flood` and `python/bench/data_speed.py`, with phases of 1 to 2 s.

## Who polls

Moving connections between threads would need a hand-off for each, and a rule for when. Instead the connections stay in lanes, and any thread that is
awake may serve any lane. Variants on `rack.toml`, in µs and the device's cores:

| Policy | 20,000/s: p99 | Cores | 200,000/s: p99 | Cores |
|---|---|---|---|---|
| Before | 263 | 5.6 | 348 | 8.3 |
| Never poll | 715 | 0.59 | 1,953 | 3.9 |
| Each thread polls only as its own traffic earns | 500 | 0.77 | 527 | 4.9 |
| Threads that are awake poll, but only their own lanes | 418 | 0.78 | 1,508 | 5.0 |
| They also serve each other's lanes; add a thread at 50% busy | 381 | 0.80 | 415 | 7.1 |
| The same at 70% | 421 | 0.78 | 392 | 5.3 |
| The same at 85% | 463 | 0.77 | 429 | 4.5 |

Serving each other's lanes is what lets few threads keep the tail, and it makes the threshold matter little. We first chose 80%, and [later 60%](saturation.md#the-tail-at-the-usual-load). The first gave 0.7 cores at 20,000/s
against 5.5, with a p99 of 436 against 286, and 4.3 cores at 200,000/s against 8.3, with a p99 of 419 against 508 in the one undisturbed pair.
The slower tail at low load is the price of sleeping: one thread that always polls would use over a core.

**A wrong guess.** At first every packet earned 30 µs of polling. A lone caller that alternated reads and claims then found each thread asleep, and a read
took 70 µs in place of 21. Now a worker that keeps up 3,000 requests a second earns 200 µs for each, and the read takes 20 µs again.

**Why not io_uring.** At 200,000/s, sending takes 34% of the device's time and receiving 7%. Entering and leaving those calls is about 1.3 of the 41 points.
The rest is TCP itself, which on loopback includes delivering the reply and waking the client. So batching the calls had little to save, as
[the earlier trial](transport.md#epoll-against-io_uring) also found, and it was not built again. The workers use 12 of the remaining 17 cores.

## Whose turn it is

A lane orders hosts by start-time fair queueing. Accounts shared by all lanes were considered and dropped: a host that is busy on other lanes could then
starve for good on one. A bystander's claim and release, while others claim and release as fast as they can, in µs:

| Others | Before: p50 | p99 | Now: p50 | p99 |
|---|---|---|---|---|
| None | 51 | 119 | 44 | 107 |
| One host, 30 workers, 512 blocks a claim | 589 | 1,414 | 90 | 192 |
| Twenty hosts, 512 blocks a claim | 373 | 653 | 89 | 262 |
| Twenty hosts, 20,000 blocks a claim | 703 | 1,169 | 143 | 908 |

What is left is the request that is running, which cannot be interrupted. It is longest with batches of 4,096 CASes.

**Short turns cost throughput.** With turns of 20 µs and a look at the sockets after nearly each, `rack.toml` at depth 64 did 2.0 million operations/s, against
2.3 with turns of 60 µs and 2.6 before. The table above was taken with 25 µs. With those, and with the new placement, `single.toml` at depth 64 did 5.7 million
against 8.0, and `echo` 21 against 24. So turns are now 60 µs, and [saturation](saturation.md) has what came of that. When the device is overloaded, fair queueing also puts the
whole backlog on the busiest host: at 800,000/s on `rack.toml` the p99 of all hosts together was 41 to 525 ms, against 5 to 26 ms.

## Large transfers

Threads that sleep cost nothing, so transfers may use every core that claims leave. A turn moves a bounded number of bytes. With 16 hosts reading whole blocks
on a busy machine, the mean of two runs:

| KiB a turn | GB/s | A bystander's 64 B read, µs | Encrypted: GB/s | µs |
|---|---|---|---|---|
| 33 | 14.9 | 45 | 9.6 | 57 |
| 65 | 16.6 | 54 | **11.3** | **66** |
| 130 | **20.5** | **73** | 12.3 | 87 |
| 260 | 20.6 | 142 | 11.9 | 261 |

Sixteen hosts then wrote 5,122 fresh blocks a second, and 3,347 encrypted, where bare unencrypted sockets moved 6,791. The bystander's read took 102 and 117 µs.
Neither waking threads earlier nor letting the kernel queue 4 MiB helped. On the device, the kernel's copy and the copy into the block are the two largest costs.
Receiving straight into the block would save one, but a store must not begin before all of it has arrived.
