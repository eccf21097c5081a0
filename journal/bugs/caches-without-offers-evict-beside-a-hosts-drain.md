# A cache that gets no offers evicts for a device's drain, beside the room that a host's drain will leave

Open.

- **Found by** a model that tested the [wait for a host's drain](heirs-evicted-for-a-devices-drain.md). These are the cases that it leaves.
- **How it showed.** A host and a device were drained together, and everything fitted. A third host's private cache lost 56 of its 96 values, in 5 runs of 5. With one heir's keeper paused for 15 s, the other heir lost all 96 of its own, in 4 runs of 4. One drain after the other loses nothing.
- **Cause.** Moves wait only for 5 s after their own keeper was offered a value. A private cache is offered none. Nor is a healthy heir while a paused one holds the round's last batch, or while the holder's keeper is paused.
- **Attempts.** None was built. Counting empty offers too would cover only the paused heir, and a device's drain would then wait, whatever room there is, for a host's drain that waits for an absent device. A fix of both needs a signal from the pool, such as that a drained host still holds blocks on serving devices, which a worker does not read today.
- **Tests.** `test_a_private_cache_waits_for_that_room_too` and `test_it_waits_for_that_room_though_the_offers_pause` are expected failures. The second pauses the holder, since that order of events can be forced.
