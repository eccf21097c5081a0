# Nearer the limit

**Problem.** After [moving bytes](moving-bytes.md), a full pool had 65 to 70% of bare encrypted sockets, and one worker had half of Valkey's speed at 643 KiB. [Most other aims](performance/release-0.5.0.md) were missed too.

Each idea got [a switch](near-the-limit/switches.patch), on 02dfc318, and the variants took turns on 32 cores of Zen 3. Cells are writes/reads in GB/s. **Most switches ran twice, and identical variants of one worker differed by up to 20%.**
The result ran three times: [runs.txt](near-the-limit/runs.txt).

## The limits

| On one such core | GB/s |
|---|---|
| `memcpy` out of cold memory; into it | 15; 11 |
| Into it, with stores that skip the cache | 20 |
| Either end of a bare encrypted socket | 1.25 to 1.4 |

So ten cores serve 12.5 GB/s, and four serve one worker 5 to 5.6. The cipher took about two fifths of the samples of a device's transfer threads while it stored.
intel-ipsec-mb 1.3 uses the wide AES instructions only with AVX-512, which Zen 3 lacks. A cipher twice as quick would add about a quarter. We do not write our own.

## A full pool

Four devices shared 10 cores, and rounding down gave each two threads for transfers. But the two cores that lay idle had been serving the light hosts' claims. This is the first phase of `bystanders` in 8 GiB, encrypted.

| Threads for transfers, on each device | GB/s | Light hosts' take p99, µs | Until written |
|---|---|---|---|
| 2, as before | 7.5 to 8.0, in four runs | 219 to 244 | 634 to 688 |
| 3 | 6.8, 8.8 | 3,981, 382 | 5,155, 1,660 |
| 5 | 7.5, 9.3 | 12,627, 3,899 | 12,321, 5,636 |
| 10 | 10.4, 10.3 | 7,356, 6,947 | 8,550, 8,826 |
| 5, and they yield after every round | 8.8, 8.6 | 281, 321 | 1,104, 1,655 |
| 3, and the other threads ask for slices of 100 µs | 8.6, 8.7 | 264, 274 | 893, 1,016 |
| 10, likewise | 9.9, 9.9 | 436, 463 | 2,927, 3,495 |
| **5, likewise** | 9.3, 8.9 | 338, 380 | 2,187, 2,425 |
| *Each of the rest adds one thing to that row:* **they yield every 400 µs** | 10.2, 9.5 | 261, 264 | 836, 1,035 |
| **Stores skip the cache** | 10.3, 10.4 | 267, 306 | 1,824, 1,884 |
| **Records are sent as they are sealed** | 9.6, 9.3 | 318, 330 | 2,403, 1,999 |
| A lane lends its connections one set of warm buffers | 9.7, 10.0 | 291, 285 | 1,942, 2,185 |
| No thread of the device polls | 9.7, 9.8 | 289, 323 | 2,015, 1,884 |
| Both ends always poll for 250 to 400 µs | 9.3, 9.0, for 14% more CPU | 422, 371 | 2,250, 2,189 |
| Bare sockets | 11.7, 12.1 | | |

The first figure in the rows from 3 threads to the first yielding one is from a disturbed round. The bold rows were taken. By the yielding row, they cost the light hosts about 15% on a take, and a third on a write.
Transfers used to yield only while polling was allowed, so they stopped just when cores were short. Short slices need Linux 6.12, and [alone they had shown nothing](bulk-beside-claims.md).
Warm buffers gained nothing in a third run, and would add a state to each connection. They are the next thing to try.

The code shows that zeroing is no suspect: a new owner's bytes are never cleared, only marked as not yet valid, and freed chunks are used again without a page fault.

## One worker

| Change, each by itself | Load | Before | After |
|---|---|---|---|
| **Send 52 KiB at a time, not 256** | Encrypted writes of 643 KiB | 1.23, 1.38 | 1.40, 1.68 |
| **The device does so too,** and holds back only the last record | Reads | 1.52, 1.49 | 1.51, 1.86 |
| **Link threads poll for 200 µs, not 60** | Rings, 4 MiB | 7.2/7.3, 7.7/7.1 | 8.3/8.5, 10.6/10.1 |
| **They, the caller and the device poll for 400 µs** | Encrypted, 32 MiB | 2.7/3.2, 3.3/3.9 | 3.3/3.3, 4.4/4.3 |
| Stripes from 512 KiB, disturbed | Encrypted, 643 KiB | 0.7/1.0 | 0.8/1.1 |
| **The same, after the four above** | | 1.4/1.5, 1.6/1.9 | 2.4/3.0, 2.0/2.8 |
| **The keeper does not poll after reserving 1 MiB** | Sets of 4 MiB, rings | 5.0, 5.3 | 5.7, 6.2 |

**The wrong guess had been that stripes cannot help at 643 KiB.** They could not while each had to be woken. They now take 1.5 to 2.1 times the CPU a byte there, which is still two thirds of 0.4.0's, and only cores that are free.
Over rings they lost 23 to 42% in one run, without the longer polls, so the limit stays at 1 MiB. Long polls cost a full pool three cores for nothing, so a client makes them only while its last wait was that short. That rule was timed only with the rest.

A full record is 73 bytes too long for a loopback packet, hence 52 KiB. Sends of 32, 64 and 86 KiB were within the noise of it. No real card was tried.

These gained nothing beyond the noise, or lost:

- Pieces of 64 or 128 KiB. The former run on the lanes for small accesses, at twice the CPU.
- Whole chunks for a value's last piece, or joining its pages for one record.
- Prefetching the target of a decryption. Reno. More unsent bytes in a socket. Rings of 1 MiB. One stripe fewer.
- Publishing a ring's reply in strides.
- Hashing a value while the keeper reserves its room: 2.8 and 3.5, against 3.2 to 3.4.

## Where it stands

Ratios of the medians of three runs, each of two counted passes. The bare sockets stripe only from 1 MiB.

| Writes/reads | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Encrypted, over 0.4.0 | 2.96/2.62 | 2.30/2.80 | 4.17/4.42 | 4.22/3.82 |
| Its CPU a byte | 0.66/0.66 | 0.73/0.62 | 0.58/0.55 | 0.47/0.52 |
| Encrypted, over Valkey | 1.50/0.71 | 1.08/0.93 | 1.65/1.97 | 2.62/2.60 |
| Encrypted, over four bare sockets | 1.81/1.50 | 0.93/1.22 | 1.13/1.13 | 1.13/1.35 |
| Rings, over 0.4.0 | 1.44/1.52 | 2.09/1.84 | 1.99/1.50 | 1.94/1.81 |
| Their CPU a byte | 0.49/0.42 | 1.00/0.95 | 0.76/0.95 | 0.89/0.96 |
| Rings, over copies on four threads | 0.63/0.83 | 0.95/0.78 | 0.97/0.75 | 0.71/0.67 |
| Encrypted: cache, over a claim | 0.60/0.81 | 1.03/0.98 | 0.98/0.92 | 0.66/0.83 |
| Encrypted: LMCache, over a claim | 1.07/1.38 | 1.35/1.18 | 0.80/0.86 | 0.82/0.92 |
| Encrypted: SGLang, over a claim | 1.06/1.41 | 1.36/1.28 | 0.87/0.94 | 0.89/0.94 |
| Encrypted: vLLM, over a claim | 0.96/1.33 | 1.23/1.09 | 0.82/0.78 | 0.90/0.91 |
| Rings: cache, over a claim | 0.66/0.55 | 0.76/1.04 | 0.72/0.93 | 0.33/0.70 |
| Rings: LMCache, over a claim | 1.03/1.05 | 0.72/1.04 | 0.69/0.85 | 0.91/1.12 |
| Rings: SGLang, over a claim | 1.00/1.11 | 0.79/1.12 | 0.68/0.88 | 0.99/1.11 |
| Rings: vLLM, over a claim | 0.94/1.04 | 0.66/0.92 | 0.64/0.83 | 0.98/1.03 |

| Load, over the bare limit | Aim | Three runs |
|---|---|---|
| A full pool of 32 GiB, encrypted, ten reads for each write | 80% | 89, 93, 88% |
| One read for each write, on a disturbed machine | 80% | 102, 83, 88% |
| That over rings | 80% | 60, 63, 59% |
| 256 MiB with a round trip of 2 ms: writes | 80% | 96, 61, 82%. Before: 56, 78, 80% |
| Reads | 80% | 113, 71, 100%. Before: 61, 102, 97% |

Beside the code before, in turn, encrypted writes of 643 KiB rose by 54 to 77%, those of 32 MiB by 19 to 68%, and the cache's sets of 4 MiB over rings by 26 to 57%.
A claim's writes of 32 MiB over rings **fell** by 7 to 10% in all three runs. That is within the noise of one run, and the stores that skip the cache are the suspect.

## What still falls short

- **Half the CPU, and 4 times 0.4.0 at 4 MiB.** Bare sockets use the same 1.4 to 1.7 s a GB, and are no quicker. What is left is the cipher's and the kernel's.
- **Valkey's reads of 643 KiB.** A piece is sealed, sent and opened on one stripe, and the value has only three. Smaller pieces would wait for each other's pin on a chunk.
- **A full pool over rings.** Each byte is copied twice, for 1.4 CPU seconds a GB against 0.95, so 32 cores allow 68%. Only [one copy](one-copy.md) can do better, and this load was not run with it here.
- **Twice 0.4.0 over rings** would be 97 to 100% of bare copies on four threads at 32 MiB, with one copy more. Rings are at 1.4 to 2.1 times.
- **The cache at 643 KiB.** With no digest at all, gets went from 6.9 to 8.2, beside a claim's 8.0. A set also waits for the keeper. Hiding that needs room that is reserved before its key is known, which was not built.
- **The cache's sets of 256 MiB** show the benchmark: the first of its two counted passes gets new memory from the system, at 2.7 GB/s. On Zen 5, six later passes gave 10 to 18, beside a claim's 19 to 21, and the code before gave 12 to 19.
- **Plug-ins at 32 MiB** follow the cache, whose digest competes for cores that are full. Nothing was tried on them, nor on the long path, whose runs vary too much to show a cause.
