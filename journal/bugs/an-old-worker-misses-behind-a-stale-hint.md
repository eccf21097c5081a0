# A worker of 0.5.0 missed values behind its own host's stale hints

- **Found by** a model that tested the upgrade. After its keeper's crash, such a worker missed 300 of 300 values that another host had set again.
- **Cause.** It came with a hint for each holder. A setter no longer replaces the stale hint, an old reader goes by a key's first, and a keeper that starts empty does not know its predecessor's.
- **Fix.** A setter has the other hosts that its keys' hints name check them. It does not wait for that.
- **Rejected.** A host cannot move another's hint back, since it may write only its own head. Having keepers send these letters from each check would make two holders answer each other for ever.
- **Cost.** A set of a key that others hold sends each a letter. An old worker still misses once for each hint whose keeper does not listen, and then clears it.
- **Test.** `test_a_program_of_0_5_finds_a_value_of_which_its_own_host_has_lost_a_copy`.

## Hints that return to a device

- **Found by** a model that tested the upgrade. It added a device, drained a host, and removed the device. That host's workers of 0.5.0 then missed 90 to 119 of its 200 former values on every try.
- **Cause.** Hints that move leave the old ones behind. When they moved back, the heir's keeper published behind those, and no setter had them checked.
- **Fix.** A keeper's refresh sends the same letters for a batch in which some of its own hints were missing. A check sends none, so no two answer each other, and the hourly refresh costs no more. The finder's script then has no miss.
- **A wrong guess.** Sending was not enough, and 95 still missed: keepers ignored every ask from another keeper.
- **What is left, from reading.** A keeper checks on the device where it thinks that the hint belongs. If it hears of the removal after the heir, the old hint stays until a worker of 0.5.0 on another host asks for the key, or the key is set again. Upgraded workers read all hints.
- **Test.** `test_a_program_of_0_5_finds_values_whose_hints_return_to_a_device_with_old_ones`.
