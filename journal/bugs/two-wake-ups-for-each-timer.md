# Each timer woke its loop twice

- **Found by** a count of 64 agents' wake-ups over 6 s: 28,000 to 30,000, where 0.4.0 had 19,000 to 21,000. No release had it.
- **Cause.** To do without `epoll_pwait2`, 5d3bde0d slept in `epoll_wait` for the whole milliseconds, and in `ppoll` for the rest.
- **Fix.** A timerfd in the epoll set ends one `epoll_wait` on time. It is armed only when the deadline changes, and is never read. Polling does not touch it.
- **Test.** `Loop.SleepsOnceForEachTimer`.

[waits.cc](../chores/waits.cc) timed the options, three times each on a busy guest. Figures are in µs.

| Wait | CPU for a timer | Round trip of a sleeper, p50 | |
|---|---|---|---|
| `epoll_pwait2` | 25 to 31 | 54 to 59 | Some kernels and sandboxes refuse it |
| `epoll_wait`, then `ppoll` | 62 to 66 | 56 to 65 | The bug |
| `ppoll` on the set, then `epoll_wait` | 31 to 42 | 57 to 65 | Its second call comes after the wake-up. Where `ppoll` is refused it spins |
| **A timerfd** | 30 to 37 | 54 to 62 | Its second call comes while the request travels. One more descriptor, and no timer slack |
