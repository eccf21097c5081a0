# A drain said "empty" after an undrain and a new claim

- **Found by** a model that tested [the reading of the table](a-device-was-called-empty-during-a-hand-over.md), which caused it.
- **How it showed.** While the command read a large, distant device's table, `device undrain` returned and a worker claimed a block. The drain exited with 0, 5.6 s later.
- **Cause.** It went by the counts and the duty that it had read before the table.
- **Fix.** It reads them again afterwards, and starts over unless the memory and the duty's word are the same. `device remove` looks in the same way.
- **Cost.** One more reading of the heads.
- **Test.** `test_a_drain_fails_if_it_is_ended_while_it_looks_at_the_table`.
