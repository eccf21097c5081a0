# A forked child's get overwrote its parent's buffer

- **Found by** a model, among the manual's caveats.
- **How it showed.** Parent and child each got a value into a `buffer()` from before the fork, and the parent then had the child's.
- **Cause.** The buffer is a shared mapping, so that a device can map it.
- **Fix.** A child's read or get into one is `Unavailable`, and names `share_memory`. The list of regions changes only while forks are held off, so that a child can read its parent's.
- **Rejected.** A private copy for the child costs gigabytes at each fork, and a private mapping of the file still shows the parent's later reads.
- **Cost.** Programs that shared such a buffer on purpose must use `share_memory`. What a child assigns to the buffer itself still reaches its parent.
- **Test.** `test_a_forked_child_reads_into_shared_memory_but_not_into_its_parents_buffer`, which failed before.
