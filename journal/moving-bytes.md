# Moving bytes

Over encrypted TCP one worker of 0.4.0 moved 1.2 to 1.8 GB/s, for about 2 CPU seconds a gigabyte. A third of that was a device thread that only polled. Over a ring a write was copied three times, and a read four.
Two trials showed the way: [wire speed](moving-bytes/wire-speed.md), with [its peers](moving-bytes/peers.md), and [one copy](moving-bytes/one-copy.md). Their patches lie beside them.
This page covers what lies below `Link`.

Each end had four cores of a virtual machine whose other cores were compiling. Memory was cold, every byte was checked, and builds took turns. Cells are writes/reads in GB/s, as medians of five or seven passes.
**Differences under 20% mean little.** [runs.txt](moving-bytes/runs.txt) has the ranges.

## Each change by itself

Values are of 32 MiB. Only the last row has stripes.

| Change | Encrypted, before | After | Rings, before | After |
|---|---|---|---|---|
| AES-256-GCM | 1.45/1.46 | 1.57/1.80 | | |
| Lanes for transfers. They halve the device's CPU | 1.57/1.80 | 2.13/2.55 | 7.6/7.3 | 6.8/7.9 |
| The worker lends its buffers | 2.13/2.55 | 2.36/2.44 | 6.8/7.9 | 8.4/7.9 |
| The device works in place | 2.50/2.46 | 2.10/2.60 | 8.3/9.0 | 8.9/**6.1** |
| Padding on rings, and `memcpy` for `ranges::copy` | | | 9.3/6.7 | 11.3/11.3 |
| Pins by chunk | 7.3/7.7 | 6.2/7.7 | 14.4/17.6 | 15.2/16.4 |

At 643 KiB the cipher alone took 1.21/1.34 to 1.93/1.88. Prefetching took [one core's sealing](moving-bytes/sealing.cc) of cold memory from 9.4 to 12.9 GB/s, and was not timed in the product.

## Where it stands

| Load | Now | c1818ccc | Beside |
|---|---|---|---|
| Encrypted, 4 MiB | 7.4/8.6, for 0.87/0.80 s/GB | 1.76/1.59, for 1.71/1.90 | Four bare sockets: 6.3/8.5 |
| 256 MiB | 8.8/11.6, for 0.78/0.67 | 1.58/1.63, for 1.91/1.86 | 8.1/11.2 |
| 256 MiB, round trip of 2 ms, three cores | 3.2/3.2 | | The best bare sockets: 3.9/4.0 |
| Rings, 4 MiB | 15.9/16.2 | 8.0/7.8 | |
| 256 MiB | 21.0/20.6 | 8.0/6.9 | The modelled link: 22 |
| *An earlier, busier run:* encrypted, 643 KiB | 2.0/2.4 | 1.26/1.26 | Valkey, plain: 2.1/3.3 |
| 4 MiB | 4.3/4.9 | 1.51/1.41 | Four bare sockets: 4.7/3.9 |
| 32 MiB | 6.0/5.5 | 1.24/1.36 | Valkey: 2.4/3.1. Four bare sockets: 5.8/5.6 |
| Rings, 643 KiB; 4 MiB | 7.8/9.0; 10.3/8.7 | 6.0/5.6; 6.7/6.8 | |

Encrypted transfers are level with bare sockets, so what is left is the kernel's and the cipher's.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| New keys | Every 65,536 records, from ChaCha20 under the session's key | A message that asks for one adds a state. Both ends count records already |
| A revoked request that is half sent | It is finished from a copy | Ending the link would put every other call's stores in doubt |
| A load with no room in its ring or socket | It waits before it is judged | Sending part would hold the block while the peer is paused |
| Which lane serves a transfer | Connections move, at their first large request and when they crowd a lane | With fixed lanes two stripes can share a thread while another sleeps, and small accesses wait behind both |
| Whether a worker's cores are free | Its link threads compare their CPU time with their time awake | The machine's load average knows nothing of CPU sets or quotas |

Those alternatives were argued, and not built.

## Wrong guesses

- **That a copy less is always quicker.** Reads in place lost a third. A copy into lines that another core has just read runs at 6.6 GB/s, but at 15.8 if source and target have the same offset in a cache line.
  [Other ways](moving-bytes/ring_copies.cc) gave 11.1 through a small buffer, and 15.6 with non-temporal stores. With four pairs of threads those stores gave 16.6 against 22.2, so frames are padded instead.
  GCC 12 had also made a loop of `ranges::copy`.
- **That claims need cores kept for them.** [Transfers first took turns](moving-bytes/kept-cores.patch) on the cores that claims and small accesses left. A four-core device then used 2.2 of them.
  With every core, and a yield after each round, a full pool of 6 GiB went from 4.8 to 6.6 GB/s, in one run each. Bare sockets gave 8.8.
  Light hosts' claim p99 was 1.5 to 16 ms with cores kept, 1.2 to 5.0 ms without, and 6 to 22 ms before this work. Alone it ranged from 0.5 to 3.4 ms, so that needs a quiet machine.
- **That stripes would wait for their block's pin.** Pins by chunk gave rings 15% at 4 MiB, and nothing elsewhere, which is within the noise. They are the first thing to remove if a quiet machine agrees.
- **That stripes would help at 643 KiB.** They gave at most 16%, for over twice the CPU.
- Rings of 1 MiB gained nothing. Polling for 15 µs lost up to 30% at 4 MiB, and 200 µs gained nothing clear.
- Reno in place of BBR gave 8.8/9.2 against 6.2/7.7 over loopback. That says nothing of real cards, so the machine's own choice stands.
- intel-ipsec-mb's header aligns its key only if `LINUX` is defined, and the library crashes otherwise.

[Buffers that the device maps](one-copy.md) came later. Plain rings reach 94% of the modelled link at 256 MiB, though for over three times the CPU of that trial's.
