# A waiting claim starved beside idle room

- **Found by** a model that tested room and refusals.
- **How it showed.** A host below its share waited 20 s for 800 blocks. A cache gave up that many, but on four devices, and the claim was refused.
- **Cause.** Nobody was asked to move blocks for a host above an even share, since an idle one may never claim them again. A third host with 8 blocks made an even share a third of the pool.
- **Fix.** Hosts that are claiming, and hold an even share or more themselves, move blocks for it too.
- **Cost.** Those evict a little more while the room is gathered.
- **Tried.** Leaving idle hosts out of the even share had an idle listener below half of the pool asked for a host above half, which an existing test forbids.
- **Test.** `src/daemons/manager/water_level_test.cc`, `ABusyPeerMovesBlocksForAClaimAboveAnEvenShare`.
