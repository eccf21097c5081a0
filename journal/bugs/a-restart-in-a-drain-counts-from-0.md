# A keeper that restarted in its host's drain counted from 0

- **Found by** a model that tested the hand-over.
- **How it showed.** `host drain` left out what had been passed on or dropped before the restart.
- **Cause.** The counts were in the keeper's own memory.
- **Fix.** They are in the index, in 32 bytes that were padding, and the next keeper goes on with the same drain. Its offers have the same number and clock, so heirs go on counting what they evict.
- **Limit.** A keeper that is killed, or stops with no value left, leaves no index. The command then prints no counts.
- **Test.** `test_a_keeper_that_restarts_in_its_drain_counts_on`.
