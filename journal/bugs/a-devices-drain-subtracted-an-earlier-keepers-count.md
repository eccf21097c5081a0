# A device's drain subtracted an earlier keeper's count

- **Found by** a model that tested [the fix](a-drain-reported-an-earlier-ones-losses.md) that lets a restarted keeper count from 0.
- **How it showed.** A drain dropped 80 values. During the next one the keeper was restarted before it had moved anything. It then dropped 80, and the command reported none.
- **Cause.** The command saw a restart only if the count had fallen.
- **Fix.** A keeper draws a random number as its count leaves 0, and the command subtracts only a count that has the same. The number takes half of the 8 bytes that counted private values, of which an index holds at most 2^24.
- **Not chosen.** Watching for a fall at each look misses a quick one. The keeper's slot does not say whether it has inherited the count.
- **Test.** `test_a_drain_reports_its_losses_though_a_keeper_has_begun_to_count_anew`.
