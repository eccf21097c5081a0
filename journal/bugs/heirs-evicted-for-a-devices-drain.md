# Heirs evicted for a device's drain, beside the room that a host's drain was about to leave

- **Found by** a model that tested overlapping drains.
- **How it showed.** A device's drain began just after a host's. All 512 values fitted on the other devices, yet 96 to 280 were dropped in 8 runs of 8, and up to 110 of 172 MiB were free afterwards.
- **Cause.** The heirs had put the first values on that device, since the others were full of the drained host's blocks. Their claims for moves were refused, so they evicted, and had the managers ask each other for blocks. The moves also took the blocks that the holder freed for its next values.
- **Fix.** A keeper moves no blocks until 5 s after it was last offered a value. A holder repeats its offers while it has hope of room there, so the drains take turns, [unless the offers pause or never come](caches-without-offers-evict-beside-a-hosts-drain.md). The finder's script then kept all 512, three times.
- **Not chosen.** Moves that only do without evictions would still take the holder's way.
- **Cost.** A device's drain waits for a host's, even where there is room for both. In a full pool that includes the host's wait for a paused member.
- **Test.** `test_a_devices_drain_waits_for_the_room_that_a_hosts_drain_will_leave`.
