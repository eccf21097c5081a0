# A waiting run cost a cache every value in its place, beside free room

- **Found by** a model that tested shares. It was [left open](runs-empty-a-cache-below-its-share.md) in 0.6.0.
- **How it showed.** A cache held every fourth block of a pool. A claim of 24 contiguous blocks cost it the values there, though three quarters of the pool were free.
- **Cause.** Only the place was wanted, but the keeper answered as it did any request.
- **Fix.** Such a debt first claims as many other blocks, and the values move into those. A claim that lands in the wanted place ends that, and goes back.
- **Tests.** `test_a_waiting_run_costs_no_value_while_the_pool_has_room`, and `Debts.ForAPlaceCostOnlyWhatThePoolHasNoRoomFor`.
- **Cost.** The run waits for the copies.
