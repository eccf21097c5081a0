# News for every worker held up requests

**Symptom.** In a full pool of 64 hosts of 8 workers, the p99 until a take was written was 2.4 to 5 ms at any rate. It had been 0.4 ms a few commits earlier.

**How it was found.** Old workers on a new device were quick, and so were new workers on an old one. So it took a feature that both must have.
The wrong guesses were a new yield in the memory's thread, and a write that had to open the bulk connection.

**Cause.** Each round of a manager changed every head's figures. The lane then queued an event for all 512 workers, ahead of any later request, and each had to wake its worker. That is about 3 ms.
Old workers did not show it, because they get no news and write on another lane.

**The fix.** News has a list of its own. One worker is told in each round in which no request waits, or in every round after 20 ms. A worker that has a reply meanwhile needs no event.
On one core over shared memory, the p99 at 12,000 takes a second fell from 2,392 to 212 µs. `LaneNewsTest.ARequestDoesNotWaitForACrowdToBeToldAndNewsIsNotStarved` serves a lane by hand.

Each event still costs a wake-up at both ends, so what is pushed should change seldom.
