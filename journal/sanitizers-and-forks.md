# Sanitizers and forks

GCC 12's sanitizers do not take their allocator's locks around a fork, so a child can wait for ever for one that another thread held. Tests [hung that way](bugs/tests-that-failed-by-chance.md) under both.

In a fork storm three threads allocate and free without a pause, while a fourth forks every 3 ms. Each child allocates and frees 600 times. In the harder storm another thread starts and ends threads, and under ASan each child starts one.

| Children that hung | GCC 12's run time | GCC 15.3's |
|---|---|---|
| ASan | 17 of 100 | 0 of 100 |
| ASan, harder | not run | 4 of 4,000 |
| TSan | 2 of 500 | 0 of 500 |
| TSan, harder | 10 of 1,000 | 0 of 1,000 |

| Option | Outcome |
|---|---|
| Fork once the other threads sleep | Used before. It made the hang rarer, and only where a test asked for it |
| Compile with GCC 12, and run on 15's libraries | Chosen. The sonames are the same, and it covers every fork, in C++ and in Python |

**What is left.** The two of those four children that a debugger saw waited for the spin lock of ASan's quarantine, which 15 does not take either. Another thread must hold it at the fork, which it does for an instant for each megabyte that it frees. Only giving up the quarantine, and so the detection of use after free, would end that.

15 checks for use after return by default, with a second stack for each thread. That stays off, as it was.

**The new TSan hung a keeper whose index was cut to nothing.** It holds a lock during an atomic operation, and the handler of the resulting SIGBUS loaded an atomic in turn. That file is now compiled without TSan, and the handler maps by the bare system call.
A first trial of the whole suite had missed this, since Python still loaded the old run time there.
