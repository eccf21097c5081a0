# A paused device emptied an evicting worker

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A pause of 3 s left 2 to 6 of a worker's 1,977 blocks.
- **Cause.** Each call might end four late victims, and nothing bounded their sum.
- **Fix.** `LateToll` counts them for each spell of a device's lateness. After four victims and 1/32 of the worker's blocks, no call asks `evict` until that device answers. Letting useful victims earn more late ones was rejected, since a dozen recycled blocks would still empty the cache.
- **Test.** `SilentDevice.CostsAFewVictimsHoweverManyInsertsMeetItsOutage`.
- **Cost.** A program whose `evict` does not pass over late claims has its inserts refused for the rest of a long outage. It used to pay for them with its values on the silent device.
