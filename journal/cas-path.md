# The cost of a CAS

## The problem

A guarded and logged CAS of a random word, in a batch of 512 on six threads, cost about 20 times its limit. The limit is a bare loop with one check, 16 bytes of log and
one cache line, on huge pages. The aim was three times.

## What each change gains

These are nanoseconds for a CAS from `device_speed swaps 6 512`, on a device of 8 TiB that is 85% full. There were three alternating runs on a virtual machine with 32 AMD EPYC cores.
The limit ran beside each, and took 12 to 18.

| Build | Claims and releases | Renewals |
|---|---|---|
| Before | 323, 278, 295 | 214, 198, 207 |
| Now | 91, 92, 118 | 83, 81, 81 |
| Now, without huge pages for the table, roots, rings and counts | 178, 155, 146 | 146, 119, 136 |
| Now, without the lean loop for lone words | 124, 116, 129 | 114, 105, 115 |
| Without that loop, and judging and counting each word by itself | 170, 180, 171 | 105, 110, 147 |
| Now, with no roots, summaries or latency model, which is wrong but shows a bound | 38, 51, 53 | 51, 51, 54 |

On one thread, batches of 1, 8 and 512 went from 364, 159 and 168 ns to 341, 89 and 64, as medians.

- **Huge pages** come from `MADV_COLLAPSE`, which works on an ordinary tmpfs from Linux 6.1. Without them, 62% of the CAS's time was spent on its first prefetch, waiting for the page table.
- **Judging once** is safe only for a worker's own words, because its fence waits for the request. A sweeper's verdict rests on another party's standing, so it is asked for each run.
  Under a quota, words are still counted run by run, since counting some that then miss could get a sibling refused.
- **Occupancy** was a second copy of the summaries' count, with 32 segments to a line that all lanes wrote. Loads now get it from the summaries. That was not timed by itself.
- **Chains** had a loop of their own, and now share this one.

## The miss

A CAS costs 6.2 to 8.3 times its limit, and a renewal 5.4 to 6.3. A claim or release touches seven lines where the limit has one: the word, the root, the segment's lock,
its count, its known gaps, the group's bits and the latency model's line. With six threads, another core has usually written them last. Even with only the word and the lock it is 3.1 to 4.0 times.

Putting a segment's counts on its lock's line would save two lines. It was not built, because a search of a nearly full device reads those counts for thousands of segments, and would touch eight times as many lines.
Nor would it raise a device's rate, which the log bounds first.

## The log's thread

It takes 32 to 37 ns a record from one lane and 35 to 56 from six, so a device does 21 to 31 million scattered CASes a second. Encoding takes about twice as long as merging.
Adjacent words are one record, so runs cost it almost nothing.

Merging 4,000 records at a time, in place of a whole drain, gained nothing that could be measured. It stayed because it frees the rings sooner and needs 192 KB where a drain took up to 100 MB.
Encoding on several threads was not built. A renewal serves a release and a claim, so this is over 40 million operations a second for one device.

## Wrong guesses

- That huge pages would give a tenth or so, as in a prototype on another machine. Here they took off 40%.
- That one loop for all cases would be lean enough once it was inlined. It still took 565 instructions.
- That fetching further ahead would help. Depths of 8, 16 and 32 could not be told apart.

## Huge pages for data

A device's `memory` may lie on hugetlbfs. `python/bench/data_speed.py shm`, with and without `--memory`, gave these in three alternating runs on the same machine.

| | tmpfs | hugetlbfs |
|---|---|---|
| Whole blocks a second from 16 hosts | 5,271, 5,623, 5,613 | 5,411, 5,505, 5,532 |
| One writer's first writes of 2 MiB, GB/s | 4.5, 3.8, 3.4 | 9.4, 5.8, 3.4 |
| Of 32 MiB | 4.0, 3.7, 3.7 | 3.7, 3.9, 3.5 |
| Another host's claim p99 meanwhile, µs | 1,625, 926, 842 | 524, 1,258, 147 |

Throughput is the same, and the other rows overlap. It stays off, because it needs root to reserve memory that nothing else can then use. It stays possible, because that reservation
is the one way to guarantee a device its memory, and devices already run on it.
