# A host that was added to a pool of members was none

- **How it showed.** After `init --share-cache` and `host add`, opening a shared cache on the new host raised `Unavailable`.
- **Fix.** It gets `share_cache` if every other host has that, and the command says so. Members can read each other's values, so where the operator has left any host out, a new one stays out too.
- **Test.** `tests/commands/test_membership.py`, `test_a_new_host_shares_its_cache_only_if_all_others_do`.
