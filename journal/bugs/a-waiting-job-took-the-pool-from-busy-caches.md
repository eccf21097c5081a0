# A waiting job took the pool from busy caches

A model that tried 0.6.0 as a new user ran a job beside eight busy members. It claimed 4 blocks at a time, and kept them. Its share was 57 of 512 blocks. After a minute it held 336 to 384, and was still growing.

**Cause.** Busy members shed a little for each other all the time. To the managers, one that sheds wants less, so the job's share rose with each such block. The job was always waiting, and so got there first. It gives nothing back, so this was a ratchet.

**Fix.** The managers mark the figures while such a worker is being refused, and members then neither ask each other for room nor stop claiming. The job now holds 68 blocks, from its tenth second to its sixtieth. [The other designs](../room-between-members.md#a-job-that-waits) changed the shares.

**Tests.** `test_a_waiting_job_gets_none_of_the_room_that_members_would_give_each_other`, and `FullPool.*` in the manager's unit tests.

**Cost.** While a job waits, an idle member keeps its cold values up to its fair share.
