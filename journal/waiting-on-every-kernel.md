# Waiting on every kernel

**The problem.** The loop waited with `epoll_pwait2`, which kernels before 5.11, older containers' profiles and Valgrind refuse. A worker's turn cannot throw, so the refusal aborted the program. A model found it by refusing the call with a seccomp filter.

**Options.** [The trial](waiting-on-every-kernel/trial.cc) ran three times on two cores of a busy machine. Medians, in µs:

| Way | Round trip between sleepers | A wait of 200 | A wait of 1,500 |
|---|---|---|---|
| `epoll_pwait2` | 7.4, 38.5, 49.5 | 272 to 277 | 1,596 to 1,601 |
| `ppoll` on the set, then `epoll_wait` | 9.1, 10.1, 35.6 | 278 to 279 | 1,603 to 1,605 |
| **`epoll_wait`, and `ppoll` for what is left of a millisecond** | 7.2, 8.1, 46.5 | 274 to 291 | 1,574 to 1,592 |

The noise is larger than the differences, so the count of calls decided. The last way makes one call, as before, for a spin and for a long wait that an event ends. A timer may cost a second wake-up.
A `timerfd` was not built: it needs a call for each sleep, and a descriptor. Nor was a fallback, whose second path would go untested.

**Other refusals.** A poller now waits once when it is made, so a refusal is an error of `connect`. Two calls that only tune a link, `TIOCOUTQ` and `SO_LINGER`, may fail.
`test_a_refused_system_call_is_done_without_or_named` refuses twelve calls in turn; six of those cases failed before.
