# A worker that read its own file lost its claims

**Found by** a model that reviewed the worker and the library.

**How it showed.** A worker's process read the files of its host's run folder, as a backup would. Within 100 ms the agent freed its blocks, and every later claim timed out.

**Cause.** [A worker shows that it lives](../worker-liveness.md) by a lock, which was a POSIX one. A process loses those when it closes any descriptor of the file. The agent then forgot the worker but left its socket open, so it never joined again.

**Fix.** The agent passes a descriptor that it does not share, and the worker takes an open file description lock on that. A forked child would keep such a lock alive, so a fork handler closes the child's copy.
The agent also hangs up on a worker whose lock is gone.

Holding the file by a mapping that children do not inherit would need no fork handler. But on overlayfs a mapping refers to the underlying file, not to the one that was locked. That was not tried.

**Cost.** A child that is made without the fork handlers, by `_Fork` or a raw `clone`, and that never calls `exec`, keeps its dead parent's blocks until it ends. The `lock` message has a new field. A worker and an agent of which either is older use a POSIX lock as before.

**Tests.** `test_a_worker_that_reads_its_own_file_keeps_its_claims` and `test_a_worker_that_has_lost_its_lock_joins_again`.
