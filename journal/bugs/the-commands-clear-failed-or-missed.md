# `namespace clear` missed a host, or failed for no reason

**Found** by a model as a tester. After a change of an agent's `socket` it exited with 0, and all 100 gets hit. It failed on 1.5 million values, after a leaver's keeper was killed, and when a host that was no member gave a false answer.

**Cause.** The agent took a missing index for an empty cache. It erased through a window of 64 KiB, in one answer that had 5 s. The command believed every host.

**Fix.** The agent fails while a keeper runs whose index it cannot find. It maps the whole index if it may, and erases for a second at a time. The command asks only the hosts on a roll, and the list takes shared namespaces only from members.

**Test.** `test_a_clear_fails_while_an_agent_cannot_find_its_keepers_index`, `test_a_host_that_has_never_shared_holds_up_no_clear`, `test_a_clear_of_millions_succeeds_at_its_first_try`.
