# Cleared room stayed with idle hosts

A model that tried 0.6.0 as a new user cleared an old model's pages. The "full" pool then held 418 of 1,024 MiB, and 52% of the new model's pages hit. Without the clear, all did. Expiry did the same.

**Cause.** A keeper packed its values only for what it had shed itself. One whose remaining values were warm, or under a floor, shed nothing, and so kept a few values in each of its blocks.

**Fix.** While another member is short of room, a keeper owes all its gaps beyond a sixteenth of its values. That debt may evict nothing. The same case now hits every page, and each idle host keeps 16 blocks for 15 of values.

**Test.** `test_the_gaps_of_a_clear_go_to_a_member_that_is_short`.

**Cost.** The values in the emptiest blocks are copied, which is at most a byte for each that comes free.
