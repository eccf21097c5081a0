# A drain evicted a cache whose host had yet to hear of the new device

- **Found by** a model that tested the cache.
- **How it showed.** A device was added and the old one drained, while an agent was stopped or had the old `cluster.toml`. All 200 values were dropped for lack of room.
- **Cause.** The keeper took the devices of its grant for the whole pool.
- **Fix.** It compares them with the number that every device keeps, and waits while it lacks one. An heir does the same.
- **Cost.** The drain does not end until that host has the file.
- **Test.** `test_a_drain_waits_for_a_host_that_has_yet_to_hear_of_the_new_device`.
