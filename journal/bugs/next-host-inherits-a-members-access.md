# A head's next host inherited its membership of the shared cache

- **Found by** a model that tested the guards.
- **How it showed.** After `host remove` of a member, `host add` gave its head to a host with no `share_cache`. That host read, set and cleared the shared cache.
- **Cause.** A device knew members by head alone, from its own `cluster.toml`, and nothing asked for that file to be copied.
- **Fix.** Each host of a head has 65,536 key generations of its own. `host remove` and `host add` move the head on to the next such range, and `host replace` stays within it. The host's entry names its range as `holder`. A device admits a member only while the head's floor of generations is within the range that its file names. So the revocation itself ends the membership.
- **Rejected.** Tying membership to the exact generation would end it at `host replace`, and for every host that was ever replaced. A flag in the policy needs a new format of the memory and of the policy, and a device still could not tell an old file from one that admits the new host.
- **Cost.** A new key in `cluster.toml`, which programs of 0.5.0 cannot read. It appears only once a head is given out again. A head that 0.5.0 gave out again is not covered until the devices have the current file.
- **A tester of the fix** confirmed that cost, and found that editing only a device's old file no longer admits such a host. The error and the manual now say to copy the admin folder's. Writing `holder` only for members would spare more old programs, but `share_cache = true` would then not be enough to make one later.
- **What else a head passes on.** Its quota and ban are reset, and its offers end with the fence. Its `weight` lasts until the managers have the new file, which the command asks for.
- **Test.** `tests/cache/test_members.py`. The guest's case failed before.
