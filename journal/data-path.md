# The data path

## The problem

The example workloads wrote to 2% of their claims. With 64 bytes written to every claim, release p99 was seconds, and stuck releases
filled the pool. Whole fresh blocks went at about 500 a second however many hosts wrote. A block's address fixed its place in one tmpfs
file, so each store was a `pwrite`, each first store a `fallocate` and each release later a hole punch, and all three take that file's lock.

## What the kernel charges

[`fresh_memory.cc`](data-path/fresh_memory.cc) gets, fills and returns 2 MiB at a time. These are blocks a second in two runs on a busy
virtual machine of 32 cores, where new memory also costs a fault in the hypervisor.

| Way to get memory | Get, 1 thread | Get, 4 threads | Copy into it, 1 thread | Punch, 1 and 4 threads |
|---|---|---|---|---|
| `fallocate`, then map | 298, 542 | 768, 765 | 6,500, 8,700 | 1,250; 1,170 |
| `MADV_POPULATE_WRITE` | 489, 597 | 1,545, 1,721 | 7,600, 7,600 | 1,400; 1,260 |
| `MADV_COLLAPSE` to a huge page | 162, 197 | 1,189, 1,525 | 8,300, 9,400 | 50,000; 21,000 |

Getting memory is over ten times slower than filling it, and punching does not scale at all. So no choice of call is enough, and memory has to
be reused. Populating is the call to use when more is needed: it takes no lock on the file, and it fails with an error where a touch would
raise SIGBUS. I expected huge pages to be the quickest to get, and they were the slowest.

## Three ways, built and compared

All three map the memory, and keep a valid prefix for each piece so that nothing is zeroed in advance.
[`other-ways.patch`](data-path/other-ways.patch) has the two that lost.

- **Fixed addresses.** A block's address still fixes its memory. It is populated at the first store and punched once the block has been free for 3 s.
- **Pages only.** An arena of 4 KiB pages that any block can use, with an index for each block.
- **Pages and chunks.** The same arena, which also gives out 256 KiB for a store that covers that much. Chosen.

Each figure is from one of three runs on 32 cores. Other machines on the same host disturbed the tails (`echo`'s p99 was 0.9 to 6.8 ms), so
only large differences in the last row mean anything.

| | Fixed addresses | Pages only | Pages and chunks |
|---|---|---|---|
| Whole blocks a second from 16 hosts | 1,764, 2,034, 1,907 | 3,519, 3,224, 3,279 | 5,868, 5,517, 5,501 |
| First write of 2 MiB, as a share of a rewrite | 21%, 22%, 22% | 95%, 84%, 89% | 100%, 98%, 100% |
| `written.toml` at 200,000/s: release p99, ms | 53, 2.4, 38 | 20, 2.9, 1.3 | 1.6, 0.8, 9.5 |

Fixed addresses depend on placement. An earlier placement returned to the same few blocks in the whole-block test, and there they were the
fastest of the three, at 18,100 against 14,800. On `written.toml` the same build collapsed, with a release p99 of 4.4 s and 45% refused.
Once placement moves on, every first write needs new memory. Pages alone take the arena's lock 1,024 times for each whole block.

## Choices within the design

**Chunks are 256 KiB, and not whole blocks.** The plan was a frame of 2 MiB for a large store. But libraries, including the released one, send a
large write as pieces of 256 KiB, so the device cannot tell a whole block from an eighth of one. It would have had to waste up to eight times
the memory, or to copy the first pieces when more came. A chunk wastes nothing, and a page that stays in use pins only 256 KiB.

**A valid prefix instead of zeroing.** A store of 64 bytes at the start of a page touches one cache line. The prefix is in the piece's own
word, so one atomic store both publishes the bytes and keeps an earlier owner's hidden after a kill.

**Only the map outlives the server.** Free lists are rebuilt from the roots, so no kill can leave them wrong, and a release has nothing to
log. It clears one word and queues the old value.

**Offers' bodies use the same code,** with an arena of their own, because hugetlbfs has no `pwrite`. They stay outside the budget, so a
device that is full of data can still hand blocks over.

**The arena begins where layout 1 kept its data.** An upgrade therefore leaves each wholly written chunk in place. Copying would have meant
an outage of about a second for each GiB.

## What was slower than expected

The first version wrote a fresh 2 MiB at 65% of the speed of a rewrite, even though its memory was ready. The rewrite finds its memory in the
processor's cache, while released memory waited up to 10 ms for the background thread. A large store now collects released memory first, which made the
two equal. A caller that never releases outran one refilling thread and fell to 17%, so a large shortfall now uses up to eight.

## The result

These figures compare version 0.1.0 with 0.2.0, with the guard, the log and `switched` latency on. Each is the median of three
runs, with the range in brackets, and the two versions ran in turn on a virtual machine with 32 AMD EPYC cores.

```
PYTHONPATH=build/python python3 python/bench/data_speed.py shm tcp encrypted bare --reclaim 8000
```

| Measure | 0.1.0 | 0.2.0 |
|---|---|---|
| Whole fresh blocks a second from 16 hosts, over shared memory | 695 (654 to 779) | 6,218 (5,951 to 6,299) |
| The same over TCP, where 16 bare sockets move 7,277 (6,889 to 7,444) | 681 (641 to 740) | 5,426 (5,293 to 5,618) |
| The same, encrypted. The bare sockets are not | 672 (667 to 757) | 3,749 (3,679 to 3,909) |
| Another host's 64-byte read meanwhile, median: shared memory; TCP; encrypted | 2,474; 2,554; 4,684 µs | 98 (20 to 148); 91; 96 µs |
| Its claim p99 meanwhile, in the same order. With no writers it is 11; 54; 70 µs | 324; 971; 2,546 µs | 864; 2,205; 2,816 µs |
| A first write's speed as a share of a rewrite's, into released memory: 2 MiB; 32 MiB | 32%; 44% | 98%; 102% |
| The same for a caller that releases nothing | 42%; 53% | 82%; 98% |
| From a fence until 60,000 written blocks are free, with 1,000 whole in 0.1.0 and 8,000 in 0.2.0 | 6.8 ms (6.1 to 8.0) | 14.5 ms (7.7 to 67) |

The first-write rows are over shared memory. Sixteen writers and the device's threads keep all 32 cores busy, which is why another
host's claim p99 rises. Throughput depends on the machine: a second one of the same size moved 18,000 blocks a second over shared
memory at best and 14,900 at worst, where 0.1.0 moved 650. There, a caller that released nothing got 64 to 69% at 2 MiB.

On that second machine, `workloads/written.toml` ran for 2 s at 100,000 operations a second and then for 4 s at 200,000, over TCP:

| At 200,000 a second | Claim p99 | Release p99 | Refused | Cores |
|---|---|---|---|---|
| 0.1.0, one run, which reached 172,000 | 622 µs | 5.6 s | 40% | 24 |
| 0.2.0, three runs | 353 µs (344 to 379) | 523 µs (474 to 542) | 0 | 22 |
| `--target echo`, three runs | 242 µs (237 to 284) | 303 µs (295 to 357) | 0 | 19 |

## What is still short of the aims

Those figures miss three aims.

- **Ten times the old rate over shared memory.** It is 8.9 times on one machine and 27 times on another. In a profile of the device, copying is
  53% of the time, polling is most of the rest, and the arena does not appear. Each byte is copied three times: into the ring, out of it, and into the
  arena. Stores that bypass the cache gave 16,200 to 19,800 blocks a second against 14,900 to 18,000, but slowed one caller's 2 MiB
  by 9 to 39%, so they were dropped. The next step would be to copy from the ring straight into the arena.
- **Encrypted TCP at 70% of bare sockets.** It is 52% of sockets that do not encrypt, and plain TCP is 75%.
- **Other hosts' claim p99 within twice its usual value.** It is 40 to 80 times, with every core busy. Claims never wait for a copy inside the
  device, so the likely cause is waiting for a core. That was not confirmed on separate machines.

## Costs

- Roots take 8 bytes for each block where marks took 1, which is 30 MiB more at 8 TiB.
- A restarted server takes a page fault the first time that it touches each page again.
- A dying server must unmap all its data before its lock is free. With 8.2 GiB written, a kill and restart took 0.74 and 1.55 s, and the upgrade
  from layout 1 took 0.95 s. A successor therefore waits longer for the lock of a larger file. On huge pages there is 512 times less to unmap.
