# The calling thread waits for its own reply

**Problem.** The library must be safe for many threads, and must also work in the background: resolve lost replies, release dropped
claims, hear the agent. The usual answer is an I/O thread, with callers sleeping until it wakes them.

**Numbers.** Waking a thread on another core took 49 µs at the median and 84 µs at p99 in the floor measurements, and a spinning ring's
round trip 0.2 µs. An I/O thread would add one such wake-up to each reply, and another to each request unless callers send for themselves.

**Options.** An I/O thread always; no thread, so that nothing happens between calls; or whoever is waiting turns the loop.

**Chosen.** The last (`library/driver.cc`). A blocking caller turns the loop if nobody is, and other callers wait on it. The background
thread steps aside while blocking calls keep coming, and takes over 5 ms after the last. So only the first call after a lull pays for a
hand-over. A blocking claim or release from Python, over shared memory, took 4.6 µs on average (40,000 calls, one thread, a busy machine).
Programs with a loop of their own can do without the thread and call `poll`.

The plain I/O thread was not built; the wake-up figure alone is ten times the whole call.
