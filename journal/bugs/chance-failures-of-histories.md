# Chance failures of the histories

Single threads of the tests' processes were held up at random. With holds of at most 250 ms, 9 of 14 short histories failed.
With the watcher, and holds of 250 to 1,000 ms, none of 64 did. They ran on crowded cores, where stalls excused about half of the time in those that were read.

| What failed | Cause | Fix | Evidence |
|---|---|---|---|
| `hand-overs-end-on-time`, `deadlines` | The check. One sleeping thread measured a process's stalls, and missed those of the others | `watcher.py` looks at every thread from outside, and at every core's timers | Seen |
| `batched-accesses-fail-alone`, `offers-lapse` | The check. Nothing measured a daemon's stalls | The same | Seen. The cause is inferred, since the holds were not listed |
| `fitting-claim-granted` | [The product](a-new-worker-takes-a-late-device-for-full.md) | Connecting waits 500 ms for a device | Seen |
| `who-names-the-holder` | The check excused no stall | `who` may give up after 0.5 s of stalls | Seen |
| `last-blocks-granted`, seed 63 | The check did not know that a place is kept for a contiguous claim that waits | For the documented 2 s, it allows for one place of that size. Such claims are frequent, so the rule is now much looser while a manager runs | Seen. The three withheld blocks lay side by side |
| `metrics-count-calls`, seed 63 | The check. A second pause kept an agent's page in hand | The page's age counts up to that pause | Seen |
| A worker never rests | Its forked child hangs in a sanitizer before it has set its alarm | The parent kills it | Read |
| The operator never rests | Its note was sought only in the last 256 KiB, and statuses follow it | The whole tape is read | Read |
| `ban-outlives-wipe` is never judged | The ban stood for 0.6 s after the wipe | It stands until a status has shown it | Read |
| `last-blocks-granted`, seed 63 again | The check. A place consists of aligned groups of 32 blocks, and a retried contiguous claim gets one too | It allows for both, which is looser still. The kept history passes | Seen: 12 blocks of one group were withheld, after a claim of 20. The retry was read |
| `values-outlive-the-keeper` is never judged, seed 81 | There is one restart. The check needed the last look before it to hit within 0.3 s, and another to begin in one given second | The scenario waits for both looks, which have 3 s, and the check takes later ones | Read. The tapes were not kept, but its workers had stalled for 77% of their lives |
| Rules of copies and silences are never judged, seeds 52 and 113 | The checks' clocks stop during stalls, but the faults ended by the wall clock. With a tenth of the time stalled, a silence of 40 s ended before its rule was due | `Stage.outlast` times four such faults by the checks' clock | Read. Which rules those runs missed was not kept |

The watcher takes about a third of a core among 26. It also counts a thread that waits for a disk, so a history no longer shows a daemon that a slow disk delays.

**A wrong guess:** that the watcher should note its own lateness as the other meters do. It is busier than they are, and on crowded cores that alone excused a quarter of the time. It now does so only from 60 ms.

**What is left.** Seed 23 plays only the deck, whose faults still go by the wall clock, so a starved run can leave a rule unjudged. So can `late-beats-buy-time`.
The audit's 10 s [do not stop for stalls](a-starved-proxy-fails-a-history.md). Time that a hypervisor takes from a running thread is seen only as a stall of its core's timers.
