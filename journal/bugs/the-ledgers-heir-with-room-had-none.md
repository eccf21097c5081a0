# The ledger's heir "with room" had none

- **Found by** the long form of `test_every_value_that_is_gone_after_drains_has_a_cause`, in 6 of 224 cases.
- **How it showed.** Gets missed while two hosts drained, in the cases where one heir was to have room for all.
- **Wrong guess.** That an asker lost the trail of a value which went from one leaver to the other. But the values never came back, and some were the heirs' own oldest.
- **Cause.** The test's. That heir had a capacity of 128 blocks, whatever it held itself, and each leaver sets up to 20 more values before its drain begins. The six cases had at most 14 blocks to spare
  for those 40, so the heirs rightly evicted. One quick case had 19.
- **Fix.** Its capacity is what it may fill, plus the most that the leavers can hold.
