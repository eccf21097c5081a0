# Over 256 changes that did not spread override a later one

- **Found by** a model that read the journal. **It is open.**
- **How it shows.** A device loses its memory while the only manager with its last changes is stopped. A ban then succeeds, and is lifted when that manager returns. The test raises the counter on the manager's disk in place of 300 commands.
- **Cause.** [Counters leap by 256](../policy-merge.md) for new memory, and the lost changes had counted further.
- **Test,** expected to fail: `tests/cluster/test_open_policy.py`, `test_a_ban_outranks_300_earlier_changes_that_only_a_stopped_manager_has`.
