# An undone `device add` stayed with running workers and keepers

- **Found by** a model that tested the operators' tools. Their shared `clear` and `delete` failed for good, and new workers missed 94 of their 300 values.
- **Cause.** A worker keeps the devices that a later grant lacks, since its agent may only have an older file. So it went on sending a third of its hints to a device that had never run.
- **Fix.** It stops counting those at the end on which it has no tenancy, and the cache's connections follow.
- **Test.** `test_running_programs_forget_a_device_whose_addition_is_undone`.
