# A cache fails every set beside an empty device that is 300 ms away (open)

- **Found by** a model that tested the last fixes. They did not bring it.
- **How it shows.** The near device was full, and the far one empty. 288 of 288 sets failed in 25 s, and `health` was clean. With a `timeout` of 5 s none did.
- **Cause,** by reading. A set's claim is cut off by its patience. The background claim is granted, but `Upkeep::try_claim` drops its block, so the next set starts over.
- **Beside it.** On such a link a full cache still failed 21 of 50 sets, and one at its quota 53 of 90. All had failed before the late refusal was heeded.
- **Attempts.** None, and it has no test: it was found after the last change of code. The keeper could keep that block for the next set.
