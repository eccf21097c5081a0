# A host's drain dropped the sets that were under way

- **Found by** a model that tested 0.5.0.
- **How it showed.** 64 sets returned True as the drain began, and all 64 values were lost.
- **Cause.** The keeper listed the finished values once, and gave the other blocks back.
- **Fix.** A drained host reserves no more room, so it now waits for its writers, and one list is enough. It gives up a paused writer after 5 s and any after 30 s. That set returns False.
- **Test.** `test_a_set_that_is_under_way_as_its_host_is_drained_is_passed_on`.
