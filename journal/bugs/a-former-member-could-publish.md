# A former member could make the others evict

**Found** by a model as a tester. One false report of ages, or one false stake, took all 300 of a member's values in a pool that was 70% free.

**Cause.** The roll keeps former members, and devices let any worker store its head's report.

**Fix.** Devices refuse both unless the host is a member. A former member may still say which rules it follows, so that it holds up no command. The first version went by the lender to know that it was refused. An idle lender never finds out, so `namespace set` then failed for good, as a run under stalls showed. Each round now loads the membership.

**Test.** `Letters.OnlyMembersStoreAgesAndStakes`, `test_a_former_member_holds_up_no_rule`.
