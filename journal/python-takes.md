# Takes, `evict` and tensors from Python

## A take and its drop

They cost 20 times a built-in call that makes an object, and 70 times on four threads. The aim was 7. These are nanoseconds for a reserve of 1,024 over TCP, as the
median and range of five alternating runs on a busy machine of 32 cores. Every row has the same worker underneath. The built-in call took 59 (41 to 62).

| Each step adds to the last | The call | One thread | Four threads |
|---|---|---|---|
| pybind11's classes, and a drop gives up the GIL | `take()` | 854 (561 to 942) | 4,951 (3,974 to 6,537) |
| A drop keeps the GIL | `take()` | 602 (462 to 814) | 746 (651 to 841) |
| | `take(1, 10.0)` | 797 (689 to 909) | 734 (626 to 798) |
| A claim is a plain object with its value in place | `take(1, 10.0)` | 546 (524 to 633) | 487 (460 to 508) |
| Python calls `take` directly | `take(1, 10.0)` | 272 (227 to 329) | 313 (251 to 356) |
| | `take()` | 256 (191 to 279) | 235 (227 to 275) |

On a quiet machine, in three runs beside 0.2.0, one thread took 280, 336 and 332 ns: 6.2, 6.5 and 7.4 times the built-in call, against 31 to 33 times. Four threads took 3.9 to 4.3 times,
against 59 to 110. A reserve that sizes itself was faster still, at 3.0 to 3.8 times.

Keeping the GIL is safe because a drop takes only the stock's spin lock. It was all of the gap on four threads, but a small part of the gap on one. The binding is now
about 5% of a profile, and the rest is the stock and its refills.

I first sent only the usual arguments down the direct path, and the rest to pybind11. `take(blocks=1)` then cost 888 ns, three times `take(1)`, which nobody would expect.
Matching the keywords by hand was no more code, and it costs 301.

## `evict`

- **Victims that the program lets go of are moved.** A program may keep the object, so the library at first borrowed every victim, and it was dropped a second time with its
  object. When the binding has the only reference, it now moves the claim out. A take in a full pool went from 831 ns (342 to 893) to 478 (351 to 552), in five alternating runs.
- **Under asyncio it stays on the loop's thread.** A worker often learns that it must evict only when a device refuses it, and that answer comes on the library's thread, which
  never takes the GIL. Repeating the rounds of eviction in Python would have been a second copy of their rules. Instead `claim_many_async` takes an executor, and the next round
  reaches the loop through the same queue as an outcome does.
- **A daemon thread can be inside `evict` when the interpreter exits.** It sleeps until the process ends, as [one that asks for the GIL](python-binding.md#exit) does.

## Each interface

These are medians of one run over TCP, on the busy machine. Writes of 32 pages and of 4,096 are one `write_many`. Takes and claims evict, in a full pool.

| | C++ | C | Python | asyncio |
|---|---|---|---|---|
| 32 pages of 64 B, µs | 35 | 33 | 32 | 36 |
| 32 pages of 4 KiB, µs | 102 | 118 | 123 | 212 |
| 4,096 pages of 4 KiB, ms | 14 | 14 | 16 | 17 |
| 32 pages of 2 MiB, ms | 22 | 20 | 24 | 24 |
| A claim, µs | 20 | 20 | 23 | 26 |
| A take, ns | 257 | 285 | 806 | 1,302 |

The takes were the worst gap, and moving victims narrowed it after this run. What is left is asyncio's batch of 128 KiB, which suspends, and so pays for two wake-ups.

## The `cache` flag

Two workers of one host claim with `evict` in a full pool of 16 GiB, and the first has filled it. After 2.5 s each has 50%. If the first connected with `cache=True`, the
second has 99.9, 99.9 and 93.0% in three runs. So `evict` does not make the flag needless: it says that a worker can give blocks back, and the flag that it should do so first.
Only the program knows that, so the flag is off by default. The cache's keeper sets it.

## Tensors

The buffer protocol has no bfloat16 or float8, and PyTorch's tensors do not offer it. DLPack has both. Debian 12's `dlpack.h` is version 0.6, which lacks the flag that marks
a tensor read-only, so the binding declares the two structs itself. It never consumes the capsule: keeping that alive keeps the memory alive, and its own destructor ends the export.
With PyTorch 2.14, bfloat16, float8, packed float4, bool and complex tensors came back whole. A write of 4 KiB took 9 µs from a tensor and 6 µs from `bytes`, in one run.

Only a buffer's format shows that it holds pointers, but NumPy refuses to give a format for times. Those worked before, so such an array is asked for its `dtype.hasobject` instead.

## Installing beside PyTorch

CMake looks for packages beside every folder on `PATH`, so an active conda environment's fmt 12 won over the system's, and the library did not compile. Porting to fmt 12 would
only have mixed it with a spdlog that was built for fmt 9. CMake now ignores `PATH` for libraries.
