# A large write must not hold the library's lock

**Problem.** The history check failed under ThreadSanitizer on one machine: 23 calls ended over 200 ms after their timeouts, with no
stall measured. On other machines it passed.

**Wrong guesses.** That the check's meter put a wait for a core at the wrong time, or missed time lost to the hypervisor; the next step would have been to
excuse more. That a waiting thread's deadline hung on the thread that turns the loop; I built a fix for that, and dropped it. That a wake-up was lost, because many
calls were almost exactly 100 ms late, which is how often a wait looks for Ctrl-C. Overloading the machine hid the fault, since the meters then excuse everything.

**How I knew.** It showed best on an *idle*, freshly started 8-core guest: up to 171 ms, with no stall and no stolen time. A trace of the lock had one thread
holding it for up to 140 ms while it began a write. That copied eight pieces of 256 KiB into a buffer which grew four times. A guest's first touch of a page is
slow, and the sanitizer touches several for each.

| Option | Runs on such guests | Each run's latest call |
|---|---|---|
| Queue eight pieces, and then send | 4 | 114 to 171 ms |
| **Send each from the caller's buffer; hold the next while one is queued** | 8 | 51 to 69 ms |

Keeping a pointer to the caller's buffer for the unsent rest would save the last copy, but a call must leave that buffer alone once it has timed out.

Bandwidth did not suffer. A rewrite of 1 GiB over TCP ran at 2.2, 3.3 and 3.9 GB/s, against 2.3, 2.5 and 2.6, in alternating runs on a disturbed machine.
A raw store is one request, so up to 8 MiB of it can still be copied under the lock.
