# `up` adopted another cluster's folder that was put at its path

- **Found by** a model that tested the operator's tools.
- **How it showed.** One cluster's folder was deleted under its `up`, and a running cluster's was renamed to that path. The first `up` overwrote its `.runtime`, and the second cluster's hosts were shut out.
- **Cause.** `up` took any `cluster.toml` at the old path for its own. It also found the daemons to stop through that path.
- **Fix.** A folder that `up` does not already hold open must have this pool's keys, and no other runtime folder that is in use. Otherwise `up` restarts its daemons from the stand-in, with their logs, since they too would read and write at that path. It stops only the processes that it remembers. A command in a moved folder reports the move although another cluster stands at the old path.
- **Cost.** The log that is kept in the stand-in has 4 MiB, and goes with it. SIGINT to such an `up` frees the memory, but leaves the rest of its runtime folder.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_leaves_alone_another_cluster_that_takes_its_folders_path`.
