# `share_cache = true` readmits nobody once the only machine that had the end is replaced (open)

- **Found by** a model that tested the core's fixes.
- **How it shows.** A membership is ended on one device's machine alone, which is then replaced from `machines/`. `true` is copied to every machine, and the host stays out. `tenure health` names the cure.
- **Cause.** A daemon readmits a host when its file changes from `false` to `true`, and no machine's last file says `false` any more.
- **Attempts.** None. Taking any fresh `true` for a readmission would let an old file that is copied again admit a former member, which is worse.
- **Test.** `test_true_readmits_a_host_after_the_one_machine_that_had_its_end_is_replaced`, an expected failure.
