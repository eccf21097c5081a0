# An absent device costs a full pool's drain most of its values

- **Open.** Found by a model that tested the new hand-over.
- **How it shows.** With an empty, drained device switched off, a host's drain passed on 268 of 800 values, waited 30 s, and dropped the rest as out of reach.
- **Cause.** An heir calls every refusal a failure while a device is away, since that may have the room. So the holder never hears that the pool is full, and makes no way.
- **A fix to try.** Let the heir say that the pool is full, and let the holder wait 30 s for the device before it acts on that.
- **Test.** `test_a_full_pools_drain_makes_way_beside_a_drained_device_that_is_off` is expected to fail.
