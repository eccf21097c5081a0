# A device's drain crawled for a cache at its quota

- **Found by** a model that tested 0.5.0.
- **How it showed.** It moved 7 MiB a second, and the command gave up after 60 s.
- **Cause.** The keeper freed one block of the quota, and each move needs a round of the managers to carry that to another device.
- **Fix.** It frees a 32nd of what is to move. 600 MiB then took 12 s, and cost 20 MiB of the coldest values.
- **Just short of the quota** no value need go, but the move was as slow. While a host's quota is moving off a draining device, managers now play a round every 5 ms, and the keeper tries again sooner.
  With one block left, 302 MiB took 45 s before, 31 s with the keeper's change alone, 18 s with the managers' alone, and 5 s with both.
- **Test.** `test_a_cache_at_its_quota_makes_way_in_proportion`, and the long `test_a_cache_with_one_block_of_its_quota_left_moves_within_the_usual_wait`.
