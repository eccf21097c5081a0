# The cache's digest, and its small gets

**Problem.** [Version 0.4.0](performance/release-0.4.0.md) made 40% fewer small gets than `ce9eb04`, and nobody knew why. It also hashed each value once it had moved, on one thread and with SSE2. Stripes now move bytes faster than that hashes them.

All figures are from eight cores of an AMD EPYC virtual machine whose other cores were overloaded, with the ways taking turns.

## Small gets

Python's `get` looked its key up twice, and each look-up made a `stat` of [the index's path](bugs/removed-cache-files-give-stale-values.md). Each load had since gained a `pread` for dropped permits.

| Thousands of 64 B gets a second; medians of 15 turns | `ce9eb04` | 0.4.0 | New |
|---|---|---|---|
| Before, with the `pread` | 194 | 100 | 101 |
| A look at the path holds for 200 µs, and no `pread` | 194 | 100 | 172 |
| And [the background thread sleeps](bugs/a-woken-loop-spins.md) | 182 | 97 | 169 |
| And one look-up for a short value; three runs | 170, 190, 186 | 96, 110, 104 | 172, 168, 185 |

The look is a lease. Whoever opens an index, makes one or finds none waits 200 µs before it acts, so no user serves the old file after that. A user of 0.4.0 does not wait.
A check by the cache's thread alone would have brought stale values back for 100 ms. The last step's gain is within the noise.

**A wrong guess:** that the `pread` mattered. The first row shows no loss. The cache skips it, since its keeper releases and never drops. Other permits keep it, because a mapping of that sparse file could raise SIGBUS on a full file system.

## The digest

| XXH3 on one core, GB/s | 4 KiB at a time | 8 KiB | 64 KiB |
|---|---|---|---|
| The library's plain entry | 8.7 | 8.8 | 8.9 |
| Its dispatcher, from memory | 14 | 17 | 18 |
| Its dispatcher, from the core's cache | 40 | 42 | 45 |

Our own build with AVX-512 gave 54 to 64 beside the dispatcher's 51 to 66, so the library chooses.

| Design | Verdict |
|---|---|
| One stream, as before | Pieces end in any order, on several threads |
| A hash for each piece | Pieces follow addresses, so a drain or a remote get would change the digest |
| **A sum over chunks of 8 KiB, each hashed again with its offset** | Chosen. The caller hashes what no piece covered. If a piece has moved twice it hashes everything again |
| Skip it once a keeper's probe has followed both the set and the reader's connection | Not built. It spares only gets, needs a running keeper, and assumes that a restore breaks every connection |

A value of up to 64 KiB keeps its old digest. For a longer one a reader tries the sum and then the whole, so the index needs no mark. A reader of 0.4.0 misses such a value and drops it. Hiding the digest from that reader would have left it unchecked.

## Batches

The mover kept 1 MiB under way, which had been enough for one thread. Each row is through another plug-in.

| Window; GB/s of 643 KiB values, write and read | Rings | Encrypted |
|---|---|---|
| 1 MiB | 4.8, 5.6 | 2.2, 3.2 |
| 8 MiB | 8.8, 10.1 | 5.0, 6.5 |
| 64 MiB | 10.2, 13.6 | 5.3, 7.3 |

It is now 16 MiB, because a stalled device spoils the room of every set that is under way.

## Result

Medians of nine passes of `data_speed.py`. Passes often differ by a third, and the slowest had under a third of its median. The plug-ins move 32 MiB in each batch, with stand-ins for their stacks.

| Write, read | Rings, 643 KiB | 4 MiB | 32 MiB | Encrypted, 643 KiB | 4 MiB | 32 MiB |
|---|---|---|---|---|---|---|
| A claim in C++, GB/s | 8.5, 10.8 | 12.4, 12.6 | 15.2, 17.7 | 2.4, 2.7 | 4.6, 5.9 | 7.5, 7.9 |
| A claim in C | 101%, 92% | 105%, 89% | 109%, 98% | 92%, 95% | 101%, 102% | 83%, 95% |
| A claim in Python | 96%, 94% | 91%, 94% | 98%, 102% | 91%, 89% | 99%, 100% | 82%, 97% |
| The cache in C++ | 78%, 67% | 68%, 98% | 101%, 104% | 91%, 90% | 87%, 106% | 77%, 84% |
| The cache in Python | 81%, 71% | 71%, 99% | 94%, 104% | 89%, 96% | 79%, 69% | 71%, 85% |
| LMCache's plug-in | 106%, 103% | 104%, 108% | 55%, 57% | 185%, 227% | 131%, 113% | 69%, 78% |
| SGLang's | 108%, 92% | 104%, 110% | 90%, 80% | 174%, 223% | 125%, 123% | 77%, 81% |
| vLLM's | 99%, 86% | 100%, 113% | 80%, 78% | 178%, 210% | 129%, 108% | 70%, 76% |

The target was 90% throughout, and it is missed in three places. These causes are reasoned, not traced. Claims in C and Python fell short too in four cells of 24, within the noise.

- **A lone value of 643 KiB over rings.** Its one thread copies for 61 µs and hashes for 15, so a get's limit is 80%.
- **A lone set.** It first asks the keeper for room, and the keeper then polls on a core that a stripe could use. Reserving ahead would need room that has no key yet.
- **32 MiB, through a plug-in or encrypted.** A batch is then one value, which LMCache's and vLLM's plug-ins pass to another thread. With the cipher, the hash competes for cores that are already full.
