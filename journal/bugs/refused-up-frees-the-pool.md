# An `up` that refused had first freed the pool

- **Found by** a model that tested the operator's commands.
- **How it showed.** With `cluster.toml` moved aside and the daemons running, `up` said to restore the file, having already ended every claim.
- **Cause.** To make a new cluster, `up` stopped and freed whatever an earlier one of that path had left, before any check.
- **Fix.** It refuses while that cluster has a process or a memory.
- **Cost.** After deleting the folder of a running cluster, one must run `tenure down` before a new `up` there.
- **Test.** `tests/commands/test_up_endings.py`, `test_an_up_that_finds_no_configuration_refuses_before_it_stops_anything`.
