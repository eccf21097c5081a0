# A reserve never refilled after a stall

- **Found by** a model that tested the leads that others had left.
- **How it showed.** After a device stalled while a claim waited for room, `try_take` gave `None` for good, in an empty pool.
- **Cause.** Refills hold back while an order needs the reserve's room. One order could raise that count twice, and lowered it once.
- **Fix.** The order itself records whether it counts, and stops when it ends or begins to wait.
- **Cost.** None.
- **Test.** `src/client/worker/middle/refill_test.cc`, `RefillsAgainAfterStallsWhileAClaimWaited`.
