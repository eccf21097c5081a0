# In a small pool, a host borrowed back what it gave up

- **Found by** the simulation, in seed 89586 of 0.3.0. Later changes shifted that seed's schedule, so it passed with its cause still there.
- **How it showed.** A host that joined a pool of 317 blocks had 138 after 3 s, where promise 12 gives it 143.
- **Cause.** A worker above its share may borrow what is free beyond a margin of 1/200 of the device, which was 0 here. Going by a count that was a little old, it took the one block that was kept for the new host. That was refused, and evicted for the next 10 ms instead of growing.
- **Fix.** While a worker is owed room, the margin is at least 4 blocks. With only that change to 0.3.0, the same schedule has both hosts level after 1 s.
- **Cost.** Up to 4 more idle blocks on a device of under 800.
- **Test.** `src/client/worker/back/figures_test.cc`, `ASmallDeviceKeepsAMarginTooForAWorkerThatIsOwedRoom`.
