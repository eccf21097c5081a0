# A worker of 0.5.0 missed values behind its own host's stale hints

- **Found by** a model that tested the upgrade. After its keeper's crash, such a worker missed 300 of 300 values that another host had set again.
- **Cause.** It came with a hint for each holder. A setter no longer replaces the stale hint, an old reader goes by a key's first, and a keeper that starts empty does not know its predecessor's.
- **Fix.** A setter has the other hosts that its keys' hints name check them. It does not wait for that.
- **Rejected.** A host cannot move another's hint back, since it may write only its own head. Having keepers send these letters would make two holders answer each other for ever.
- **Cost.** A set of a key that others hold sends each a letter. An old worker still misses once for each hint whose keeper does not listen, and then clears it.
- **Test.** `test_a_program_of_0_5_finds_a_value_of_which_its_own_host_has_lost_a_copy`.
