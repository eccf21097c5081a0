# `host drain` said "drained" while values depended on the host

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** With an heir paused, the drain exited with 0 and `host remove` succeeded. A quarter of the values were lost. And after a crash in a drain, every later drain of that head waited out its whole time.
- **Cause.** Both commands counted only blocks, and given blocks count for their receiver. The drain waited for the keeper's report, whether or not a keeper ran, and then ignored it.
- **Fix.** Both go by the report while the host has a keeper, or gets one within 10 s. If none comes, what it had left counts as out of reach.
- **Tests.** `test_a_host_is_neither_drained_nor_removed_while_its_heir_lacks_the_list` and `test_the_drain_of_a_host_that_has_crashed_in_it_ends_and_counts_what_was_lost`.
- **Cost.** Up to 10 s for an attached host whose keeper died in a drain, and which gets no other.
