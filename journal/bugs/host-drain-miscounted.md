# A host's drain miscounted

- **Found by** three expected failures of 0.5.1.
- **How it showed.** A value that was deleted while its device was away counted as dropped. One that a fence took was not counted. What an heir lost after its keeper's restart counted as passed on.
- **Cause.** The drain inferred each value's fate from its absence, and an heir's account lived in its keeper's memory.
- **Fix.** The store counts each value as it goes, by its cause. The giver remembers each heir's index and eras, which a restart keeps and a loss changes. A next keeper counts the difference between what the last one had and what it finds.
- **Tests.** `test_a_drain_counts_the_values_that_a_fence_takes_from_it` and its two neighbours, and `test_a_killed_keepers_successor_counts_what_was_lost`.
