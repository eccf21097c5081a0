# `up` read another cluster's file as its own

- **Found by** a run of CI under ThreadSanitizer, in the test of [an earlier bug](up-adopts-another-clusters-folder.md). It passed in every other run.
- **How it showed.** A running cluster's folder was deleted, and another's was renamed to its path. The first cluster's sockets then refused workers, and its `up` ran a device on the second one's memory, so that `down` could not free that.
- **Cause.** `up` asked where its open folder was, and then read `cluster.toml` by that path. If the folders changed places in between, it took the other's text for an edit of its own.
- **A second way,** found by reading. After a failed reading `up` reads nothing for 500 ms. Its look for a removed runtime folder went on meanwhile, by the path alone, and tied the other cluster's folder to its own runtime folder.
- **Wrong guess.** That `up` had restarted a daemon from the old path. No daemon had died.
- **Fix.** After each of the two looks, `up` asks again where its folder is, and drops the answer if it has left.
- **What is left.** `up` still writes by path. Folders that change places in the very turn in which it adopts a real edit could get each other's notes.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_leaves_alone_a_cluster_that_takes_its_folders_path_in_mid_reading`. A pipe in the file's place forces both orders. Without the fix, the first fails with CI's very words.
