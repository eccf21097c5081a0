# Who turns the loop when many threads share a worker

**Problem.** The library must be safe for many threads, and must also work in the background: it resolves lost replies, releases dropped
claims and hears the agent. Waking a thread on another core takes 49 µs at the median here, and a whole claim over shared memory takes 3 µs.
So a plain I/O thread is ruled out, and a blocking caller has always turned the loop itself.

In 0.1.0 the other callers queued for one lock and slept on condition variables. Sixteen threads did a sixth of what one did, and 77% of
their time was in futexes. One pending `accept_async` made the background thread the permanent turner, so every blocking call paid two wake-ups.

## What was tried

Each thread claims a block and releases it, again and again (`tests/speed/library.cc`). The figures are thousands of operations a second.
They are single runs of 1 s on a 32-core guest where builds kept 15 to 35 other threads runnable, so only large differences count.

| Design | Rings: 1 thread | 16 | 64 | TCP: 1 thread | 16 | 64 |
|---|---|---|---|---|---|---|
| 0.1.0: one lock, and sleepers | 283 | 33 | 19 | 47 | 20 | 13 |
| A. Callers post their calls to whichever caller is turning, and poll a flag | 412 | 148 | 74 | 85 | 41 | 19 |
| A, polling for 500 µs in place of 100 | 299 | 184 | 98 | 47 | 55 | 29 |
| B. The background thread turns the loop once calls are posted several at a time | 350 | 665 | | 55 | 336 | |
| B, prefetching each posted call | | 768 to 828 | | | | |
| C. As B, but callers sleep on a futex of their own, without the lock | 259 | 832 | 190 | 49 | 282 | 26 |
| **D. As C, and only one follower goes for the lock when the loop is vacant** | 278 | 890 | 630 | 65 | 397 | 346 |

- **A fails because the loop keeps changing hands.** A caller leaves when its own call is done. Its successor has none of the loop's memory
  in its cache, and the requests stay small: 0.65 requests an operation, against 0.17 for B.
- **B and C collapse after one stall.** When the turner paused, every follower went for the lock. The lock wakes one waiter at a time, so
  threads whose calls had long been answered still queued for it, with a p99 of 11 ms. On a machine of its own, B gave 85,000 to 349,000 over
  TCP in three runs for this reason.
- A connection for each thread was not built. A device allows one connection for each slot and purpose, and the rule that a slot has one
  unresolved CAS on a word would then span threads.

D is in `library/shared_loop.cc`. It costs a core for each polling thread, and one more for the background thread. Callers poll only while
the device's replies are quick, and stop when other programs want their cores.

A lone caller beside a pending accept now runs as fast as without it. The background thread steps aside whenever the latest call was a
blocking one and no asynchronous call awaits a reply, and looks again after 1 ms.

## What is left

In three later runs of D, 16 threads did 400 to 529 thousand operations/s over TCP, against 54 to 62 for one thread. Over rings they did 956 to
1,072 against 279 to 333, which is 3.6 times and misses the aim of 4. While builds took every core, callers stopped polling and it fell to 183.

Over rings, the one thread that does all the work needs about 1 µs for each operation.
By its profile, the time goes to cache lines that cross between cores: the posted call, its result, its flag, the ring, and the list of
dropped claims. Over TCP the round trip is five times as long, and the same ceiling is not reached.
Emptying the list of dropped claims less often gained nothing that stood out from the noise.

## Wrong guesses, and a bug

- A linked list of posted calls was expected to be the cheapest. Walking it takes one cache miss after another, so it became an array of slots.
- Marking all of a turn's calls done at its end lets those cache misses overlap. But it opened a gap in which a call was finished and not yet
  done. A caller that looked in then joined the followers again, and a later nudge wrote to its stack. The history check found it as a claim
  that never returned after its host was paused. The unit tests under the sanitizers had not, and two stress tests written for it did not
  either. The test that holds it now forces the gap open.
- A blocking call used to run other calls' callbacks even when a callback had made it. A callback that began a claim and then released one
  overflowed the stack after about 8,000 rounds. Callbacks no longer nest, except inside an explicit `poll`, to a depth of 16.
