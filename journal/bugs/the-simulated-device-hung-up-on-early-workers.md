# The simulated device hung up on early workers

- **Found by** the simulation: with `--only-outages`, seed 147 had an insert refused as `full` after a device was down for 384 ms.
- **Cause.** A worker reached the restarted device 9 µs before its agent did, and `Device::admit` answered `kBroken`, which means "no verdict yet". The real `Acceptor` keeps such a caller and asks again. The simulated network hung up, so the worker backed off for another 100 ms. It refused the insert after 511 ms of silence, as the manual allows.
- **Fix.** The simulated network keeps the caller too. The product, the checks and their limits are unchanged. Schedules in which a worker comes early shift.
- **Wrong guesses.** The new graces, and the changes to shares.
- **Test.** That schedule, which is the same up to the early call. No unit test forces it.
