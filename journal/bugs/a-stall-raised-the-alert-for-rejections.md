# A device's stall raised the alert for rejected accesses

- **How it showed.** After a stall of 200 ms, a healthy pool had a rejection for each agent, and `TenureAccessesRejected` fired.
- **Cause.** The agent dials again, and the device then answers the beat on its old link with `replaced`. Every result but a lost race or a lack of room counted as a rejection.
- **Fix.** `replaced` is none, whoever gets it: a worker that dials again leaves the same behind. The traffic ring still has the record. The audit passes over it, since a CAS that was answered so has read no word.
- **Cost.** A copied machine's first refused requests no longer count. Its fence as `copied` is an event, and what it sends afterwards counts.
- **Tests.** `Copies.WhatComesLateOnALinkThatWasGivenUpIsNoRejection` and `Rules.ARequestOnAReplacedLinkIsNoRejectionAndChangesNothing`. Both failed before.
