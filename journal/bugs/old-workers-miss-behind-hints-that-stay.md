# Workers of 0.5.0 miss held values behind a stale first hint (open)

- **Found by** three models that ran mixed pools. The third traced it. A pool that is all of one version does not have it.
- **How it shows.** With keepers of 0.5.0, upgraded workers on three hosts set 200 keys, deleted them, and set them again on one. A worker of 0.5.0 on another then missed 82 to 88 on every try. With all but the workers upgraded, a drain in which a device stalled for 1.5 s left the drained host's old workers missing 80 to 256 of 10,000. No value is lost, and upgraded readers hit.
- **Cause.** Each holder now has a hint of its own, and 0.5.0 reads only a key's first. If that names the reader's host, it asks nobody. An old keeper clears its hint only if it is the first. A new one tries once, and drops the hash if the device does not answer or the keeper ends.
- **Attempts.** None: it was traced after the last fix. The second case needs `HintUpkeep::check_changed` to keep what it could not clear. The first would need code only for old programs.
- **Test.** `test_a_program_of_0_5_finds_what_later_ones_set_through_keepers_of_0_5` is expected to fail. It passes with no old program, and without the first sets. The second case has none.
