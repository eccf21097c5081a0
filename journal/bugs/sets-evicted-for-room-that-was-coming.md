# Sets evicted for the room of values that were deleted or being replaced

- **Found by** a model as a tester, in plain use.
- **How it showed.** A full namespace deleted 250 values, stored 200, and lost others. One of 256 MiB held two prompts of 120 MiB, and storing the newer again evicted most of the older.
- **Cause.** Deleted values count until the keeper has collected them, and only one path collected before it evicted. A batch reserved all its room while the values that it replaces still had theirs.
- **Fix.** The one function that evicts collects first. A batch ends, and does not evict, once its earlier values are about to free enough.
- **Tests.** `test_a_namespace_evicts_nothing_for_the_room_of_deleted_values`, and `test_a_batch_that_replaces_values_evicts_no_others_that_fit`.
- **Cost.** With no room to spare, a batch of replacements is stored one value at a time. Its first still evicts, since the earlier value must stay readable until then.
