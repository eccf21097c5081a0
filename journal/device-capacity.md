# What a device's core can serve

**Problem.** At a p99 of 1 ms, four device cores held 86,000 plain claims and releases a second, or 38,000 written takes. That was level with Valkey, while `echo` held 216,000 over the same server and sockets.

**Method.** `tests/speed/capacity.py --seconds 1`, with 64 uneven hosts of 8 workers over loopback. The guard, the log and the modelled latency were on. Steps are 20 to 35% apart, and + marks the top of a climb.
Unless a table says otherwise, the machine is a guest with 32 AMD EPYC cores that ran nothing else, and variants took turns. † marks a batch in which the guest waited 30 s or more for its host's cores.
Profiles are 2 s of `perf record -e cpu-clock -g` on the devices' cores, sorted by what is on each stack. The guest has no hardware counters, so cache misses were not counted.

## Where a core's time goes

In µs for a plain operation, which is about one packet:

| | 0.5.1 at 100,000 a second | Own cores, at 150,000 | `echo` at 200,000 | The least |
|---|---|---|---|---|
| Waking the worker | 4.3 | **10.4** | 0.7 | 0 |
| Sending, and loopback's receiving for the worker | 6.9 | 7.9 | 7.0 | 7.0 |
| Receiving | 1.7 | 2.4 | 1.7 | 1.7 |
| The server's code | 1.6 | 1.4 | 1.3 | 1.3 |
| The table and its guard | 1.4 | 1.2 | | 1.2 |
| The log's and the heartbeats' threads | 1.0 | 0.8 | | 0.8 |
| Polling, the clock and sleeping | 6.1 | 1.9 | 9.2 | About 1 |
| The cores were idle for | 39% | 1% | None | |
| p99 | 21 ms | 27 ms | 0.47 ms | |

The least is `echo`'s cost for each part that it has, Tenure's for the rest, and one look at the sockets for each packet. That is 13 µs, or 77,000 a second for a core that is never idle. Two thirds of it is TCP.
The last column is also the estimate for the finished code, which was not profiled on this machine.

## Why `echo` was twice as fast

It was not the device's own work, which is 2 µs. There were two causes.

**Devices shared a core while others were idle.** At 100,000 a second, the cores were idle for 39% of the time, and yet a `claims` thread waited a third as long for a core as it ran. A thread that sleeps is woken wherever the kernel sees fit.
`echo`'s threads never slept at its rate, so they stayed apart. Now each device's `claims` threads keep to a share of the cores. Other threads do not, so transfers may still use a neighbour's idle cores.

**Waking workers fed on itself.** A worker polled for 100 µs, and then slept on its socket. On loopback the sender wakes it, which on this guest costs the sender two thirds as much as all the rest of a request.
So one stall made replies late, late replies made the device two fifths slower, and that kept them late. Rings had the same trouble, and [the same cure](transport.md): after its poll, a worker sleeps on a timer and looks again.

| Plain operations on four cores: thousands held, in three runs | | p99 at 150,000, ms |
|---|---|---|
| 0.5.1, on two guests | 72, 86, 86; under 72†, 86, 86 | 16 to 30 |
| Valkey, one run | 86 | 27 |
| [New rounds](serving-hosts-in-turn.md#what-a-round-costs-now) alone | Under 86, 86, under 86† | 2.8 to 5.6 |
| And own cores, on two guests | 104, 104 and one not recorded; under 104†, 125, 125 | 2.6 to 6.8 |
| Those, and workers poll for 400 µs | Under 104 in all | 20 to 34 |
| The same, while devices poll more | 125, 150, 180+ | 0.7 to 1.0 |
| Workers poll for 1 ms, and devices more | 180+ in all | 0.46 to 0.58 |
| **Own cores, and naps** | **180+ in all** | 0.51 to 0.74 |
| Naps for background requests too, and devices poll more | 180+ in all | 0.50 to 0.54 |

[The switches](device-capacity/switches.patch) are kept. "Poll more" is 60 µs for a packet in place of 25, and in two of those rows a second thread only at 80% busy.
Naps won because they need no more polling at either end: at 104,000 a second, an operation cost devices 29 µs with and without, and workers 112 to 124 against 122 to 124.
Longer polls are fragile, as the fifth row shows, and would burn cores for a device that is far away. The price of a nap is that a reply which takes over 100 µs can be seen half as late again.

**Naps apply only to a device on the worker's own machine.** Behind a network card a device wakes nobody, so there 0.5.1 never paid this, and the gain does not carry over.

## A renewal gives its page back

A renewed block used to keep its page. A claim of several blocks writes to few of them, so the device faulted in new pages until every block had one: 16 GiB on 8 TiB. The lane's stock of pages makes giving one back nearly free.
So the mechanism is gone, with its rules for taking pages back under a short budget. A server that finds a kept page frees it, and zeroes that root, in case 0.5.1 runs again.

| Written takes: thousands held | Four cores | The same, encrypted | One core, shared memory |
|---|---|---|---|
| 0.5.1, on two guests | 38, 38, 48; under 30†, 38, 38 | 20 | 20, 20, 20 |
| Pages given back, own cores and new rounds | 37† | | |
| Those, and small accesses with the claims, in a prototype | 72, 86, under 60† | 86† | 184+, 136, 136† |

These are without naps. The batch that had them was spoilt for takes by [a burst of news](bugs/news-for-all-held-up-requests.md). In the last row a take cost a core 33 µs at 100,000 a second: 6.1 to wake workers, 9.8 to send, 2.5 to receive, 4.5 in the table and the server, and 9 polling.

The finished code was timed only on ten cores of an Intel guest, whose other cores were compiling and testing. Wake-ups are cheap there: 0.5.1 held 78,000 plain operations on one core, and `echo` 110,000.

| Written takes on one core there: thousands held | 0.5.1 | Now |
|---|---|---|
| TCP, two alternating runs | 31, 20 | 32, under 32 |
| Shared memory, likewise | 20, 20 | Under 70 twice: 1.2 and 8 ms there |
| In calmer minutes, a few commits earlier: TCP; shared memory | 24 | 42, 42; 95 |

So the targets for takes, three and five times, are not shown.

## What it costs elsewhere

These are from the Intel guest, with `python/bench/sharing_speed.py`, in turn.

| | 0.5.1 | Now |
|---|---|---|
| 16 hosts write; read whole blocks, GB/s | 8.8, 11.5, 11.5; 10.2, 12.3, 13.9 | 12.0, 11.7, 13.1; 12.5, 11.4, 14.6 |
| The same, encrypted | 9.0, 7.9, 9.3; 9.7, 9.4, 10.9 | 7.8, 8.4, 8.3; 8.8, 9.6, 10.1 |
| `idle`, with 64 hosts: the devices' CPU | 0.37, 0.36 | 0.36, 0.37 |

A bystander beside floods has [a better median and, beside twenty hosts, a worse p99](serving-hosts-in-turn.md#the-options).

## What failed

- **Yielding between the chunks of a refill.** The memory's thread faults in up to 4 MiB at a time, on the lanes' cores. With a yield after each 256 KiB the p99 at 25,000 to 55,000 takes a second was 389 to 1,487 µs, and without it 433 to 1,144.
- **Suspecting the log.** Its thread runs for 65 µs at a time, and takes 1% of a core.

## What stands in the way

- **TCP and the workers.** At 180,000 a second a device core is about 60% busy by the table above, and the workers take about 19 of the other 28 cores. The next step up needs fewer packets, or more machines.
- **A second `claims` thread polls.** With ten cores at 100,000 encrypted takes a second, devices now use 67 to 69 µs for each, against 47 to 48, since writes load the `claims` lanes past 60%. Workers use 118 against 140, so the sum is the same.
  With a second thread only at 80%, naps for background requests and longer polls on the device, it was 47 and 101: a fifth less in all. That was not adopted, because 80% [once cost](saturation.md#the-tail-at-the-usual-load) one large device a quarter of its tail, and that was not timed again.
- **A pool that is still getting pages** faults in two for each take, on the devices' cores. In one profile that was 7.6 µs a take. On one Intel core, in two traces of the scheduler, the memory's threads had
  about 65% of the core, in runs of up to 3 ms, and kept the lane from it for up to 6 ms. Those traces may have caught the pool as it filled. The refill starts up to eight threads by the machine's cores, not by those that it may use. That is the next thing to mend.
  A pool that had run for ten minutes was not measured.
