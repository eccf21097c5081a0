# A set above its host's quota cost another cache a block

- **Found by** `test_a_set_that_can_never_fit_costs_another_cache_nothing[16MiB-12-4]`, once in 12 runs while threads were held up for up to 0.5 s.
- **How it showed.** A value of 12 blocks was set under a quota of 8, with 4 blocks free. The set failed, and the other host's cache was asked for a block.
- **Cause.** A record has one claim. For 250 ms after a piece of the value needed the quota's parts moved, that was the piece alone, without the value's size. Once the free blocks were taken, the managers saw a claim of one block that fitted.
- **Fix.** That claim says too that it is a piece, and of what.
- **Test.** `src/daemons/manager/hopeless_demand_test.cc`, `ValueUnderAQuota`, which fails on the simulated clock without the fix.
- **Left, from reading.** A keeper whose claim has timed out tries a plain one in the background, for which a block may be made.
