# An insert that needed the reserve's blocks evicted everything

- **Found by** a model that tested the recorded histories.
- **How it showed.** A worker with a reserve of 16 blocks made a contiguous claim with `evict`. All 251 of its claims ended, and it was refused in a pool that held only the reserve. So did 0.3.0.
- **Cause.** The reckoning counted the reserve's blocks among those that victims could give, and no `evict` gives them. The last round did not empty the reserve for a run that was refused as `fragmented`.
- **Fix.** An insert reckons without the reserve. If a claim could have room only with it, or a run needs victims, the reserve gives way before the first victim, and stays empty until the insert ends. A plain run that is refused has it give way too.
- **Not done.** Giving way to every large insert is simpler, but in a full pool it would leave the reserve empty each time.
- **Cost.** During such an insert, takes are plain claims and `try_take` gives nothing. A plain run that is refused searches twice if its worker has idle blocks.
- **Tests.** `src/client/worker/evicting/insert_test.cc`: `SoIsOneBesideAReserveRequestsSharesAndHopelessClaims`, and `OfARunGetsTheRoomOfTheReserve`.
