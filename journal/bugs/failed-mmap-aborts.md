# A failed `mmap` ended the process

- **Found by** a model that followed the other models' leads, under `RLIMIT_AS`.
- **Cause.** A worker maps memory for its holdings and for each device's bitmap. It did so inside a coroutine or on the library's thread, where nothing caught the exception.
- **Fix.** Each order first maps room for its holdings and 1,024 more, and is `Unavailable` if it cannot. A worker that cannot take in a grant connects again, and is sent it anew.
  The library's other mappings, and its starts of threads, already failed only their call or their dial.
- **Cost.** A comparison for each claim, and 256 KiB or so of address space.
- **Left open in 0.4.0, and since mended by [headroom](../headroom.md):** a failed `operator new` ends the process. It can come between a CAS and its record, and a worker that carried on could leak blocks or grant them twice. Letting it reach the caller was tried, since that is what happened on a caller's thread:
  the call's memory was then freed under the worker, and the next claim died of SIGSEGV. So it now aborts at once, and the agent frees the blocks within a second.
  A second attempt had each blocking call allocate 16 MiB first, and fail if it could not. The expected failure's case then raised, but dropping a claim of 60,000 blocks still aborted: a drop has no caller to fail, and its release allocates.
  Nor does such a probe keep the room from the program's other threads. It was not kept, since it mends the test and not the fault. A fix needs every step of the worker to allocate before its first CAS.
- **Tests.** `test_limits.py`, and `tests/heap`.
