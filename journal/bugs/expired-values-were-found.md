# Expired values were found, or stayed unwiped

**Found** by a model as a tester. A paused virtual machine served values for as long again as its pause. `delete` said `True` for 932 of 1,000 expired values, and `list` counted them. After a clear of two million values, others stayed unwiped for 26 s.

**Cause.** Dates went by a clock that stops. `Index::erase` and the census never looked at them. The keeper's patrol went through every entry that had ever been used.

**Fix.** [Values age by the devices' clocks too](../ages-and-a-clock-that-stops.md). Deletes and lists look at the date. The keeper notes the first expiry in each chunk of entries, and visits only those that are due.

**Test.** `test_values_age_while_their_machine_stands_still`, and five of `GreatestAge.*`.
