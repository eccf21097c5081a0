# A device that stood still counted as full, and its values as cold

- **Found by** a model, with holds of 400 and 800 ms in the tests of drains, and by a tester who paused a device for 10 s.
- **How it showed.** Sets evicted while the only device with room stood still. After a long pause, the values on that device were the first to go, since nobody had been able to use them.
- **Cause.** The library refuses a claim once a device has been silent for 0.5 s, and any refusal let sets evict for 5 s. So did the keeper's own holding back, and a refusal that a grant had since followed.
- **Fix.** A refusal is `kLate` while a late device had room at the last look, and the set waits. A grant ends the last refusal. When a device answers again, its values' times of use move on by the outage, less its first second, in which gets still count as uses.
- **Two mistakes in that fix,** which a tester found. Each grant began the stall anew, so beside a dead device 928 of 1,025 sets failed. It is now dated from the device's lateness. And after 0.5 s of silence a debt was paid from the other device, where only a floor's values lay. A debt now waits out 2 s, and takes from no floor while the silent device has other values.
- **Not done.** A device that is gone for hours would fail every set if its room counted for ever. So it counts for 2 s, or for as long as the set waits.
- **Tests.** `test_a_device_that_stands_still_is_not_full`, `test_sets_go_on_beside_a_dead_device_that_had_room`, `Sets.GoByNoRefusalThatAGrantHasFollowed` and `Outages.*`.
- **Cost.** If the only room is on a silent device, sets can fail for 2 s where they used to evict.
