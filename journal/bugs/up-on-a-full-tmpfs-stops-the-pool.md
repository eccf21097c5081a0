# A new `up` on a full tmpfs stopped the pool

- **Found by** a model that followed the other models' leads.
- **How it showed.** It stopped the daemons that it took over, could not write its list of pids, and exited.
- **Cause.** It stopped first and wrote afterwards, and needed the list on tmpfs although the cluster's folder has a spare.
- **Fix.** It writes first, and either list will do. The lock on `/dev/shm` that guards the choice of ports is now waited for only 5 s, since any account can hold it.
- **Cost.** None.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_takes_over_on_a_full_tmpfs`.
