# Python: keeping the GIL and the library apart

## The problem

The library has a lock and a thread of its own, and Python has the GIL. If each can wait for the other, a slow device
or the interpreter's exit becomes a deadlock. Two rules prevent it: no call waits for a device while it has the GIL, and
the library's thread never takes the GIL.

## What follows from the second rule

- **No Python callbacks.** An asynchronous call's callback only queues its outcome and rings an eventfd. The event loop
  turns outcomes into objects. Release requests are a queue with a descriptor for the same reason.
- **The price is two wake-ups.** On a busy 32-core machine, a claim and its release took 8 µs at best blocking, 137 to 236 µs
  from one asyncio task, and 22 to 28 µs each from 64 tasks. A lone task's calls are now [awaited on the spot](cheap-calls.md#asyncio).
- **A cancelled read waits.** The library cannot recall one asynchronous access, and returning early would leave the
  caller's buffer in use. A cancelled `accept` is different: left running, it would swallow the next hand-over under its
  tag. That is why `accept_async` returns a way to stop it.

## Ctrl-C

Cutting a call into short timeouts, and checking for signals between them, cannot work for a write of 1 GiB. Waiting on
the asynchronous form would add the wake-ups above to every call. Instead a blocking call asks a hook every 100 ms, and
the binding runs Python's signal handlers there. A call that is answered promptly pays nothing.

## Exit

Python ends a daemon thread that asks for the GIL during finalization, by unwinding its stack. Through a destructor that
is `std::terminate`, and past it Python objects would be dropped without the GIL. Such a thread now sleeps until the
process ends. The first version caught `abi::__forced_unwind&`, which UBSan reported as a null reference.

## Large reads

`read` of 1 GiB ran at 1.1 GB/s against 3.7 GB/s for `read_into`, although neither copies in Python: the new `bytes`
must be faulted in. Asking for huge pages took 256 MiB from 269 to 164 ms (medians of 15 alternating runs). It did
nothing for 32 MiB (31 against 30 ms), and `read_into` is still much the faster.

## The wheel

CMake already lays out the whole package. scikit-build-core would be the usual backend, but Debian 12 lacks it, and any
outside backend needs either a package index or `--no-build-isolation` and its own installation. A backend of 70 lines in
the tree zips what CMake built, so a plain `pip install` works in a fresh environment with no network.

## Times of whole calls

Medians from one Python thread, by `PYTHONPATH=build/python python3 python/bench/worker_speed.py`. Each cell has
shared-memory rings, then TCP. This is one run on a 32-core AMD EPYC virtual machine that was busy with other work
(load average 60 to 90), so it shows sizes of effects and no more.

| Size | Claim, first write, release | Write again | `read_into` | `read` |
|---|---|---|---|---|
| 64 B | 57, 69 µs | 4, 18 µs | 4, 35 µs | 4, 20 µs |
| 64 KiB | 161, 261 µs | 16, 40 µs | 12, 40 µs | 37, 40 µs |
| 2 MiB | 3.0, 3.7 ms | 1.6, 1.3 ms | 0.3, 0.9 ms | 0.3, 2.2 ms |
| 32 MiB | 42, 50 ms | 10, 18 ms | 9, 34 ms | 30, 34 ms |
| 1 GiB | 1.5, 1.8 s | 0.31, 0.60 s | 0.32, 0.82 s | 0.48, 0.69 s |

A claim of 512 blocks and its release take 32 µs over rings and 66 µs over TCP. The first write to a block is the slow
one, because the device must get memory for it. A lone asyncio call costs about 80 µs, mostly in thread wake-ups; with
many in flight, 15 to 30 µs each.
