# A restart that does not grow with contents

## The problem

A device with 32 GiB written was away for 2.3 to 5.8 s at each restart, which would be over ten minutes at 8 TiB. A profile of a prototype with 24 GiB found three costs.

| Cost | Whole blocks | Small writes |
|---|---|---|
| The old server unmaps its memory before its lock and sockets are released | 3,256 ms | 3,436 ms |
| The new one walks every piece, to learn what is free | 19 ms | 228 ms |
| It discards what was freed just before the kill | 0.2 to 0.3 s a GiB | |

## What was built

1. An *unmapper* shares the server's address space and outlives it, so the unmapping is no longer the server's.
2. The lock is on an open file that is never mapped, since a mapping keeps its file's lock.
3. After a SIGTERM the server leaves its data mapped.
4. The walk and the discards run while the device serves.

The prototype timed each, with 24 GiB of small writes. These are milliseconds until a claim and a read were answered.

| Changes | SIGKILL | SIGTERM |
|---|---|---|
| None | 3,546, 1,958, 1,857 | 1,728, 2,034, 1,728 |
| 1 alone | 1,526, 1,635, 1,629 | |
| 2 alone | 1,656, 1,635, 1,668 | |
| 4 alone | 1,442, 1,603, 1,384 | |
| 1 and 2 | 143, 230, 224 | 1,628, 1,630, 1,531 |
| 1, 2 and 3 | | 140, 225, 226 |
| All | 34, 37, 31 | 31, 73, 31 |

[The memory page](../tests/speed/README.md#a-device) has the product's figures. The lock is still the only guard: the kernel releases it after the server's last thread has run its last instruction.

## Stores during the count

The prototype reused nothing until the count ended. So at a full budget a store waited for the count while it held its block, which could delay a fence. There were three other ways.

| Way | Fault |
|---|---|
| Keep the free lists in the file | A kill leaks whatever was on its way, so a count is still needed |
| Let the store wait outside its block | Its lane's other requests wait with it |
| Count a piece when it is given back, too | None found |

With the last, released memory is reused at once, so a full cache needs nothing new. Only what the old server had free is out of reach, and a sixteenth of the budget stands in for it.
The count passes about 100 GiB a second at worst, so stores would need over 6 GB/s of net growth to use that up. Up to 128 MiB is counted before serving, where that argument is weak and the wait is short.

## Wrong guesses

- That unmapping was the only cost, and that the unmapper would suffice by itself.
- That the count could take the collector's mutex for a few microseconds at a time. It took the mutex again before a waiting store woke, so the first store took 55 to 136 ms.
  The count now names the one index that it is reading, and that store takes 5 to 19 ms, with 2 MiB of fresh memory on a busy machine.

## What remains

- Killing both processes is as slow as before, and so is the restart that upgrades from an older layout.
- More than 32 TiB is counted before serving, since it cannot all be mapped at once.
- Nothing over 32 GiB was tried, nor systemd itself.
