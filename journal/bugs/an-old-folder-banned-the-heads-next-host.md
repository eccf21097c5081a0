# An old folder banned the head's next host

**Found** by a model that tested 0.6.0. After `host remove gpu-1` and `host add gpu-9`, a folder with the earlier `cluster.toml` was healthy, and its `ban gpu-1` banned gpu-9, which lost its claims and values.

**Cause.** Only `host share` and `unshare` compared the file's holder with the pool's. The other commands passed the bare head.

**Fix.** `fence`, `ban`, `unban`, `quota` and `host drain` make that comparison on each reading of the policy, so they take no more round trips. `host remove` and `replace` must go on after an unfinished removal, so they, and `health`, object only once a later host is attached. While that host is down, those two can still take its head.

**Test.** `test_a_folder_that_has_a_heads_former_host_takes_nothing_from_the_next`, in `tests/cache/test_members.py`.
