# A worker never returned to an undrained device

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** After `device drain` and `undrain`, or a budget that was halved and put back, a worker with `evict=` held 256 of 512 blocks and went on evicting.
- **Cause.** `Room::granting` leaves out what `Survey` last read as draining or overfilled. Under a ceiling inserts only renew, so nothing read that device again.
- **Fix.** Each look of the `Reporter` has `Survey::review` read such devices again, and forget removed ones. That runs whatever the program calls.
- **Test.** `GrowingCache.GrowsOntoADeviceAgainOnceItsDrainHasEnded`, and the simulation's scene `recover`.
- **Cost.** Up to two small loads a second from each worker that has seen a drain, while it lasts.
