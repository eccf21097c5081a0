# `events` and `who` gave an old machine the name of its replacement

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** After `host replace --name fresh` of a dead host, the old fence named `fresh`. `who` did that for a live host too. `ce9eb04` does the same.
- **Cause.** The log's reader learnt of a new machine only from a fence for a revoked key, and a head that is fenced already gets none. `who` did not ask.
- **Fix.** The device logs each CAS of a head's key floor. New memory is given the same floor again, so only a rise counts.
- **Cost.** A new kind of record, which needs the commands of 0.4.0.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_replaced_machines_records_do_not_get_the_new_name`.
