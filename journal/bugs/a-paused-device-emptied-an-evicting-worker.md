# A paused device emptied an evicting worker

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A pause of 3 s left 2 to 6 of a worker's 1,977 blocks.
- **Cause.** Each call might end four late victims, and nothing bounded their sum.
- **Fix.** `LateToll` counts them for each spell of a device's lateness. After four victims and 1/32 of the worker's blocks, no call asks `evict` until that device answers. Letting useful victims earn more late ones was rejected, since a dozen recycled blocks would still empty the cache.
- **A bug of the fix.** A tester found that a program whose `evict` gives its oldest claim, late or not, then had every insert refused for as long as a device was down. Such a program cannot both keep those claims and insert. A first mend refused its inserts for 5 s, and `test_a_cache_goes_on_storing_while_a_device_is_away` failed. So did the history check's `inserts-pass-silent-devices`. A second held such inserts back for 500 ms, which passed three runs of that check but still went against its promise. Now the bound holds only while the worker has under an eighth of its blocks on prompt devices.
- **Tests.** `SilentDevice.CostsNoMoreInALongOutageIfTheWorkerHasLittleElse`, and the one before it.
- **Cost.** A program whose `evict` does not pass over late claims is not bounded while it has blocks elsewhere. It pays for its inserts with its claims on the silent device, as it always did.
