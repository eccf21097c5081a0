# A shared cache that was opened in a stall left its host no heir

- **Found by** a model that tested the cache. Long after the stall, another host's drain dropped 100 of 100 values in a pool that was nearly empty.
- **Cause.** A keeper listens once a user has told it that it shares. An open that had no worker yet told it nothing, and later gets only set a flag for the next keeper.
- **Fix.** Every open that is not refused sets that flag, and the present keeper hears of it too.
- **Cost.** If such a host turns out to be no member, its keeper is rejected once by each device.
- **Test.** `test_an_open_that_no_device_has_answered_makes_the_keeper_listen`.
