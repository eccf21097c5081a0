# A new cluster destroyed one that had moved away

- **Found by** a model that tested the operator's commands.
- **How it showed.** `up` was killed and the folder renamed. `up --configure-only` at the old path then stopped the moved cluster and deleted its memory.
- **Cause.** The same as in [the refused `up`](refused-up-frees-the-pool.md).
- **Fix.** The same refusal. Another cluster's finished folder, put at the old path, would have taken over the daemons and the memory, and is refused too. Taking the next free runtime folder was considered, but `down` could then never find a cluster whose folder was deleted.
- **Cost.** None beyond that refusal.
- **Test.** `tests/commands/test_up_endings.py`, `test_another_cluster_at_the_path_of_a_moved_one_leaves_it_alone`.
