# Where a claim's time goes

**Problem.** The first whole version, on a quiet 32-core guest at 200,000 operations/s, had a claim p99 of 283 µs on `single.toml` against
203 µs for a server that only replies, and did 4.8 million operations/s at depth 64 against 19.9 million. Over shared memory its p50 from
send was 8.9 µs against 2.5 µs. All figures here are single runs of 3 to 12 s. Neighbours on the host sometimes tripled a p99, so each
comparison is within one batch of runs.

**The profile** at depth 64 was cache misses, not instructions. A release of a random claim walks the caller's record, the handle, its
block list and the ledger, and then malloc touched the neighbours of each to merge them: a fifth of a worker's time. On the device a release
meets a miss each for the word, the blank mark, the segment and the latency model's line.

| Tried | Result | Kept |
|---|---|---|
| Per-thread free lists for calls, frames and timers; a holding with its first two blocks inline | Depth 64: 4.8 to 6.7 million/s | Yes |
| The device prefetches a batch's four lines at once | No gain that stood out from the noise | Yes; it is twelve lines |
| The client polls for its reply for 0, 15 or 100 µs | `single.toml` p99 392, 391, 279 µs; 79, 78, 74 CPU-seconds | 100 µs. Sleeping saves no CPU at this rate |
| The device's threads sleep too | `rack.toml` p99 592 against 325 µs; 73 against 80 CPU-seconds | They poll |
| 4, 8 or 12 device threads | p99 372 against 279 µs on `single.toml` (4, 8); 325 against 408 µs on `rack.toml` (8, 12) | 8 |
| 1 to 8 device threads over shared memory | p99 233, 218, 220, 218 µs | One nearly carries the rack |
| Pinning the device's threads, with workers free to run there | 382 against 325 µs | No |
| Raising their priority | Depth 64: 6.8 to 7.8 million/s; p99 381 against 358 µs | No: it needs privilege |
| Link-time optimization | About 5% on each figure; 3% when tried again | No: every test and planted bug would relink that way |
| Ten cores for the device alone | Depth 64: 6.8 to 9.7 million/s; `rack.toml` p99 358 to 334 µs; crowded, over-asked, 5.0 to 1.7 ms | Yes, in the benchmark |

The last is a change of method, not of the product. Devices and hosts are separate machines in a rack, and on one machine the scheduler gave
each device thread no more than a worker's share. Every target gets the same cores, and `--server-cores 0` shares them as before.

**What is left over shared memory.** A generator that makes no call is itself 92 to 98 µs late at p99, because an idle virtual core is slow to
wake. A server that only replies adds 30 to 55 µs to that, so "within 25 µs" is below this machine's floor. Tenure's median is 5 µs above that
server's: 1.5 µs of modelled latency, and the rest spread thinly. In the workers' profile no function of the library has over 1.3%; each worker
wakes about every 600 µs on a cold core, and pays for each line of code and data that it touches.

**What is left over TCP.** These are single runs of 4 or 5 s on a quiet 32-core Xeon guest. At 800,000 operations/s, near the highest rate
under 1 ms, the workers use 20 of their 22 cores, and 19 against a server that only replies (p99 805 and 502 µs). By the profile, 60% of the
workers' time and 75% of the device's is the kernel's: a write, a wake-up and a read for each call. Two more device threads changed nothing
(787 µs). So the last few percent of "8 times Valkey" and of "1.25 times the floor" are the library's cold-cache cost on top of sockets.

**Streaming.** While 8 hosts store 2 MiB blocks, the others' p99 goes from 313 to 1,048 µs, but from send only from 185 to 284 µs. Most of it is
workers waking late, on the cores where the streaming workers copy, and not waiting at the device. The server that only replies fares worse
(226 to 1,465 µs, at five times the bytes), and shared memory better (214 to 321 µs). Four more cores for the device, taken from the hosts, gave
1,766 µs; four claim threads instead of seven gave 808 against 366 µs. The device's bulk threads spend about 0.4 of a core spinning on the memory
file's lock, which caps the stream but delays no claim. Hosts on separate machines would not share those cores; that was not measured.

**Not tried.** Merging the CASes of several calls into one request. It would help only at depth, where the device is about a quarter of the cost.

**A wrong guess.** Device threads and socket writes were expected to be the limit at depth 64. It was the library's bookkeeping.
