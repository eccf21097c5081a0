# A limit was passed for good after a fence

**Found** by a model as a tester. After `tenure fence`, 143 MiB stayed under a limit of 48. So did 120 MiB under 64 after a paused keeper's return, and 96 under 48 after a device's loss of memory.

**Cause.** Each keeper kept its stake on the first device whose features it knew, and a new tenancy knew none until it dialled. Idle keepers never loaded the stakes again.

**Fix.** Stakes go to every device, and idle keepers sweep. [Keeping limits and floors across hosts](../rules-across-hosts.md) has the costs.

**Test.** `tests/cache/test_namespace_history.py`.
