# Shared values missed just after a device's restart

- **Found by** a chance failure under ThreadSanitizer, in one of about 25 runs: a value that was inherited while a device was away missed once that was back.
- **Cause.** No hint can be published on a device that is away. Its roll of keepers outlasts the restart, so an asker took a bucket with no hint for a true miss until the holder had published again. A giver that cleared its stale hint first opened the same gap.
- **Fix.** A server starts with every head as a newcomer, so askers ask around until each keeper says that its hints are there.
- **Cost.** Until then a miss asks every keeper.
- **Test.** `test_values_hit_before_their_keeper_has_told_a_restarted_device_of_them` forces the gap with a paused holder. That it was this gap in the chance failure is from reading.
