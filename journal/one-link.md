# What an insert costs its worker

**The problem.** At 100,000 inserts a second from 512 workers, a worker spent about 150 µs of CPU on a take and its two stamps, of which the take is 1 to 2. The aims were a third less CPU over all processes,
take p99 within twice `noop`'s, and p99 until written within twice `echo`'s. **All three were missed.** Workers save an eighth, and devices that have cores to spare spend that on polling.

## Where the time goes

`perf record -e cpu-clock` of 0.5.1, with 16 hosts at 25,000 a second over TCP, on ten cores of a shared Intel guest. Its speed drifts by half between runs, so the shares say more than the times.
The later profile fell in a slow spell: even the generator's own code took half as long again.

| µs an insert | 0.5.1, two runs | After | Could it be less?
|---|---|---|---
| The library's code, run cold | 43, 29 | 46 | By touching fewer pages. No function has over 2 µs, and the largest are first touches: the lock, `malloc`, `Stock::take`
| Polling for the reply, with its clock and yields | 38, 28 | 44 | Only with a quicker reply. [A sleep costs as much](chores.md#what-lost), and slows the device
| Sending, with loopback's receive path and the wake-up | 16, 12 | 15 | One packet is the least
| The generator | 10, 7 | 10 |
| Sleeping, timers, receiving and the rest | 8, 6 | 11 |

The limit is `echo`: one wake-up, one packet and its reply over the same links, with no library above them. That costs a worker 88 to 95 µs on the machine below, so 0.5.1 was at 1.6 to 1.8 times the limit and this is at 1.4 to 1.5.
The 52 empty calls of `epoll_wait` are that one wait. Making each cheaper would only make more of them.

## Each change by itself

`tests/speed/capacity.py --seconds 3 --age 6 take:d4:encrypt/10@100` on a 32-core AMD EPYC guest, in three alternating rounds, with [these switches](one-link/switches.patch). Times are in µs.
In the second round the host kept the cores waiting for 50 to 150 s. The middle rows also have the other changes of this release, up to that day.

| | Workers' CPU | Devices' CPU | Packets | Take p99 | Until written, p99
|---|---|---|---|---|---
| 0.5.1 | 154, 146, 157 | 50, 61, 49 | 1.28, 1.17, 1.27 | 396, 2,717, 644 | 1,013, 26,000, 2,176
| All data on the trunk | 154, 173, 154 | 44, 48, 45 | 1.23, 1.07, 1.22 | 569, 7,670, 455 | 1,344, 17,000, 917
| Small accesses with the claims | 136, 141, 132 | 80, 81, 79 | 1.24, 1.20, 1.23 | 535, 1,614, 399 | 991, 2,510, 791
| And refills that ride | 135, 139, 131 | 76, 78, 70 | 1.12, 1.11, 1.13 | 677, 1,082, 390 | 1,149, 1,725, 805
| `echo` | 88, 95, 93 | 28, 28, 28 | 1.02 | 197, 231, 228 | 368, 457, 417
| `noop` | | | | 132, 140, 131 |

**The sum did not fall:** about 207 before, and 203 to 219 after. With ten cores, devices use more CPU for the same packets on the claims' lanes than on the bulk lanes, probably because several claims threads are then awake and poll.
With three cores for the four devices they used 42 against 48 to 50.

## Small accesses on the claims' link

| Design | Verdict
|---|---
| Choose the link for each access, as if the claims' link were a stripe | The first trial. A store lost with one link can land after a later one on the other, since the device drains only the link that is replaced. And two copies of a host could each keep one link, so that neither meets the other's counts
| The device checks the other link's counts in a request | No extra round trip, but a new request and new state in the gate
| **Data is on one link at a time, and moves by three answers** | Chosen. `stripes.h` says what each proves. The device only has to stop packing such replies

The price: a worker that mixes sizes stays on the trunk and gains nothing, and its first large access waits two more round trips. The streak that leads back doubles, so a mixed load soon stops moving.
A clock in its place would have charged six round trips to a program that reads a header and a value every few seconds.

- A probe of no range needed no layout, but the simulation found that its rejection is not logged. Probes load the header.
- The claims' link paces itself on a slow path. Data passes that, or a write would have waited a round trip more than on the trunk.
- Held releases leave with the next request, which would have freed victims that await renewal. So `Channel::carry` takes none along.
- An unanswered small write makes its device late. It waits in the same queue as a claim would, and at most 32 KiB are ahead of it, so no exception was made.
- The keeper's probe is one byte, and so stopped crossing the link that values take. It now asks for the trunk.

## Refills that ride

[packets.py](one-link/packets.py) sorts the packets that `strace` shows. For each packet of stamps:

| | 0.5.1 | After
|---|---|---
| CASes alone | 0.20 | 0.08
| The benchmark's own reads | 0.06 | 0.06
| Records, leases and looks | 0.09 | 0.06

A first trial rode by the clock, and saved 0.04. Riding by amount saves 0.11: a device's victims go with a small access once they are a twelfth of the level, and each ride puts off the timer.
A sixth gave 1.25 packets where a twelfth gave 1.22 to 1.24, and putting the timer off for four intervals did no better than two. **The guess that this would save the worker CPU was wrong.** It saves devices 3 to 10 µs.
What remains is growth, and the timer's four rings a second.

A plain claim or release takes 1.08 packets, so the count of packets is not why `echo` is faster there.

## No hand-off for a blocking call

The benchmark has no background thread, but programs do. After 5 ms with no call that thread went to sleep inside the loop, so the next blocking call had to wake it, and both then polled.
Now it watches the loop's descriptor from a second epoll set, which a caller switches off while it turns the loop. A longer lull would have been simpler, but leaves the worker deaf for that long.

`insert_speed DIR 200 64 2097152` and `python/bench/insert_speed.py --transport tcp`, in the same rounds, with all the changes. CPU includes 26 to 63 µs for the program's own sleep, or 81 to 173 under asyncio.

| | CPU, 0.5.1 | After | Median, 0.5.1 | After
|---|---|---|---|---
| 64 B: C++, blocking | 135, 220, 158 | 128, 136, 96 | 91, 156, 105 | 123, 124, 93
| C | 137, 191, 133 | 105, 100, 109 | 92, 137, 92 | 94, 93, 95
| Python | 200, 228, 200 | 173, 148, 103 | 137, 155, 131 | 165, 131, 96
| C++, with a callback | 121, 163, 124 | 164, 142, 152 | 139, 177, 139 | 176, 153, 165
| asyncio | 399, 499, 479 | 474, 523, 370 | 282, 376, 344 | 366, 399, 274
| 2 MiB: C++, blocking | 3,070, 1,806, 3,074 | 2,342, 2,973, 2,865 | 953, 1,463, 971 | 1,081, 974, 990
| C | 2,971, 2,614, 2,946 | 3,235, 2,176, 2,646 | 928, 1,068, 914 | 961, 1,348, 933
| Python | 1,558, 2,929, 1,614 | 1,888, 1,764, 1,457 | 1,075, 978, 1,106 | 1,353, 1,307, 1,222

Context switches of a small blocking insert fell from 4.2 to 5.0 to 2.3. By itself, on the Intel guest, the watch took its CPU from 185 to 200 µs to 144 to 153.

Two figures got worse. A small write with a callback costs 28 to 43 µs more in the quiet rounds, probably because its timer for lateness wakes the background thread, which then polls.
Python's blocking write of 2 MiB had a median 10 to 34% higher, and 13 to 15% in two of three rounds on the Intel guest. That is not traced, and the device's lanes changed in between too.

## What stands in the way

- Devices' polling, which is the 25 to 35 µs between the second and third rows above.
- `echo`'s own take p99 is 1.5 to 1.7 times `noop`'s, so twice `noop`'s leaves the library almost nothing.
- Workers' 40 µs above `echo` are spread over a hundred cold functions. Placing the hot ones together was not tried.
- A third off the sum is 138 µs, and `echo` takes 116 to 123.
