# Aiming faults at single requests

A fence and a sweep take milliseconds, so a random kill seldom lands inside one, and a test cannot tell whether it
did. `tests/harness/wiretap.py` therefore reads the frames, and stops a chosen request unsent, half sent or
unanswered. Random kills run beside it, since a proxy cannot sit on shared memory.

We expected the aimed faults to find the bugs. They found none on their first run. These did:

| Bug | Found by |
|---|---|
| Ending a dead add's record freed the words of a later, acknowledged add of the same blocks | 100 random kills; 6 had missed it. The cause came from reading, and the proxy then reproduced it at the first try |
| `close()` with a negative timeout left the worker unable to close | Reading, then a test |
| Two uses after free, when a callback destroyed the worker or its last claim | Reading, then a test. It passed in the release build, and failed under both sanitizers |

One hang was the harness's own. Under AddressSanitizer, 3 of 146 tests ended with an agent that ignored SIGTERM. The
harness followed SIGTERM with SIGCONT, and the hung agents were being traced by LeakSanitizer's exit check, whose
stop a SIGCONT cancels. With SIGCONTs after the SIGTERM, 3 of 5 exits hung; with none, 0 of 25.
