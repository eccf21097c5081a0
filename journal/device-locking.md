# Locking in the device

## The problem

A table CAS is one instruction, but the device must do more in the same step: ask the guard, write a log
record, blank the block, and keep five counts. No byte of a store may land after its block has changed hands,
and a fence must wait for everything in flight. The rack's 200,000 requests a second would survive any lock.
The aim of 10 million would not, and the slowest claims would wait behind 2 MiB stores (160 to 210 µs each).

## What was tried

The build shares no written cache line between all lanes. To see whether that is worth its code, each obvious
simplification was put back in alone (`device-locking/shared-lines.patch`). Requests are 4 adjacent CASes, with
guard, log and latency model on. Three alternating runs on a 32-core AMD EPYC VM that was busy (load about 50),
so trust the ratios more than the figures.

| Million requests a second | 1 lane | 8 lanes |
|---|---|---|
| As built | 4.8, 6.3, 6.1 | 13.1, 19.1, 13.3 |
| One lock for the table | 7.3, 6.0, 6.3 | 2.3, 2.3, 2.7 |
| One counter that numbers log records | 5.2, 3.9, 6.3 | 5.6, 6.5, 6.1 |
| One count of free blocks | 5.4, 7.6, 6.2 | 6.9, 5.0, 6.1 |
| A reader-writer lock as the fence barrier | 5.5, 4.8, 5.4 | 4.8, 4.6, 4.2 |

Any single shared line makes eight lanes no faster than one. Even the innocent-looking free count does.

## What was chosen

- **A spin lock for each segment**, never held across a system call. Workers claim in homes of their own, so it
  is rarely contended. A lock-free CAS was not built: the record must be written before the effect and must say
  how the CAS ended, which needs the word to stand still in between.
- **Data accesses pin their blocks** and drop the lock. Only a CAS that would win on a pinned block waits.
- **Each lane publishes a word** that says it is in a request, and for which head. A fence marks the head and
  waits for those words to change. A store holds up only its own head's fence. A CAS holds up any, since it may
  name any head.
- **Free blocks and rejections are counted by lane**, and summed when someone loads the header.
- **While a head is being fenced, nobody else may free its words**, not even a manager withdrawing an offer.
  That is stricter than the ownership rules need. It lets the fence move the head's counts to `stale` without
  a lock on the claim path, and the sweep frees those words a moment later anyway.
- **Attach goes by that `stale` count**, not by the sweep mark, before it reuses an incarnation's low bits.
  Any host may raise the mark, and a false one would have handed old blocks to a new incarnation.

`build/test/device_speed`, one run at load 37:

| Request | Cost |
|---|---|
| 1 CAS; 8 adjacent; 512 adjacent | 126 ns; 163 ns; 3.2 µs |
| 8 scattered CASes | 716 ns |
| 4 CASes on 8 lanes | 24.0 million a second |
| The same, with each head's workers spread over all lanes | 14.5 million a second |
| Table load of 1 MiB | 24.5 GB/s |

## Misses and wrong guesses

- Scattered CASes miss the aim of 200 ns for eight: each is a run of its own, with its own record and counts.
- A head's counts share a line with its tenancy. That is the drop from 24.0 to 14.5. Keeping a head's workers
  on one lane avoids it.
- A profile blamed stalls on copying small structs between functions. Inlining the whole CAS path changed
  nothing (125 ns before, 127 after), and was taken out.
- At first a waiting CAS had no priority over new accesses. A host that kept loading a block while releasing it
  could have held a lane, and so every fence. Reading the code found this; no test had.
- Nine bugs were planted, one at a time. The random storm of four lanes missed "a CAS ignores pins" altogether:
  each of its hosts has one thread, so none releases a block that it is using. `barrier_test.cc` now stops
  a load halfway with a page fault, and the tests catch all nine.
