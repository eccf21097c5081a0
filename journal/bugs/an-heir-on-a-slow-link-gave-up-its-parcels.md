# An heir on a slow link gave up its parcels

- **Found by** the long `test_the_hot_values_stay_though_another_host_takes_the_blocks_that_a_drain_frees`, which had not run since drains began to give blocks.
- **How it showed.** With 30 ms for each request on the heir's link, a drain gave it all 64 blocks, and then counted all 64 values as out of reach.
- **Wrong guess.** The crowded machine, since the test's rival must not be held up. But it failed every time, and with no rival too.
- **Cause.** The heir gave each accept 1 s, and took three timeouts to mean that there was no offer. An accept takes many round trips, and one that runs out of time puts the blocks back. So none ever ended.
- **Fix.** If every device answers, but not within 100 ms, a timeout is no look, and the next accept gets twice as long, up to 8 s.
- **Still open.** A link on which an accept takes over 8 s loses the parcel as before, and the drain counts that.
- **Test.** That one, and the long `test_an_heir_on_a_slow_link_gets_every_value`.
