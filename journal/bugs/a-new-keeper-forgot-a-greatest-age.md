# A new keeper forgot a greatest age

**Found** by a model, by reading. A keeper that started beside only a device with older rules followed those, and gave its values their earlier lives again.

**Cause.** A keeper knew the rules only from the devices that answered.

**Fix.** It leaves the greatest ages to the next in a file. They count only while an era of the hand-over lasts, since a pool that is restored may begin its counters again.

**Test.** `test_a_new_keeper_keeps_an_age_that_its_only_device_has_missed`.
