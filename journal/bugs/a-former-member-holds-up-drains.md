# A running former member held up drains, and was blamed for what they dropped

- **Found by** a model that tested the wait for an heir between two keepers.
- **How it showed.** A drain that did not fit into free room waited 30 s for a host that had once shared its cache, or 70 s if that host's keeper still ran. It then said that a keeper was out of reach.
- **Cause.** A device answers a letter to a former member as it does one to a member between two keepers, and the roll and the hints still name both.
- **Fix.** Beside the roll, the holder reads the policy's edits of members each second. A head that they shut out gets the five tries of any other head, and no blame. It is tried again if it is readmitted.
- **Not chosen.** The device could say so in its answer, which would also cover an end that no daemon saw as an edit. But a refusal has no payload, and a new status would make keepers of 0.5.0 hang up.
- **Cost.** A load of 48 KiB each second of a drain. A membership that ended under 0.5.0 is not among the edits, so that host is waited for as before.
- **Test.** `test_a_drain_does_not_blame_a_running_host_that_is_no_longer_a_member`.
