# An absent device cost a full pool's drain most of its values

- **Found by** a model that tested the new hand-over.
- **How it showed.** With an empty, drained device switched off, a host's drain passed on 268 of 800 values, waited 30 s, and dropped the rest as out of reach.
- **Cause.** An heir calls every refusal a failure while a device is away, since that may have the room. So the holder never hears that the pool is full, and makes no way.
- **Fix.** The heir reads the absent device's duty from one that answers. A drained one counts for nothing. For any other, the holder [waits](drains-gave-up-after-30-s-of-silence.md), and meanwhile goes on block by block with what room there is. The script keeps 800 of 800.
- **Cost.** One load for each offer that is refused while a device is away.
- **Test.** `test_a_full_pools_drain_makes_way_beside_a_drained_device_that_is_off`.
