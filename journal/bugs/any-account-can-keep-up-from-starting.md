# Any account could keep `up` from starting

- **Found by** a model that read the journal.
- **How it showed.** While another process held a lock on the cluster's folder, `up` said that the cluster was already up.
- **Cause.** `up` locked the folder itself, and whoever can open a file can lock it.
- **Fix.** It locks a file of mode 0600 in the folder.
- **Cost.** One more file there.
- **Test.** `tests/commands/test_up.py`, `test_a_reader_that_locks_the_folder_does_not_keep_up_from_starting`.
