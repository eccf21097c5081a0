# Floors and hot values went with whole blocks

- **Found by** models as testers and as a reviewer of the design, in twenty ways. 0.6.0 has it.
- **How it showed.** Forty claims of 3 blocks cost a floor up to 185 values. So did a claim after a clear of an empty namespace, a release by size, a claim beside private values or of over 128 blocks, a killed writer, a large value among small gaps, a slow link, and a drain in a full pool.
- **Cause.** Eight places evicted by block. Packing was only an attempt, with five exits to whole blocks, one of them a timer of 0.2 s.
- **Fix.** [One order of victims](../one-order-of-victims.md). Whatever needs blocks makes a debt, which is paid by evicting in order and moving the rest.
- **Tests.** `test_a_floor_and_hot_values_outlast_a_request…` in `tests/cache/test_victims.py`, `src/client/cache/store_debts_test.cc`, and the simulation's `--evictions`.
- **Cost.** A request takes the time to copy what stays in its blocks.
