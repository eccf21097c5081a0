# `events` gives a dead host's fence the name of its replacement

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** After `host replace --name fresh` of a dead host, the old fence named `fresh`. `ce9eb04` does the same.
- **Cause.** The log's reader learns of a new machine only from a fence for a revoked key, and a head that is fenced already gets none.
- **Fix.** Open, and not tried: it was found too late to test a fix. Log each rise of a head's key floor.
- **Cost.** None yet.
- **Test.** `test_a_replaced_dead_hosts_fence_does_not_name_the_new_machine`, which is expected to fail.
