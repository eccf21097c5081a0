# A drain gave up on an heir that was between two keepers

- **Found by** a model that tested the cache.
- **How it showed.** A drain that began in a restart of 8 s dropped all 200 values, and blamed a lack of room.
- **Cause.** A head that had taken no letter got five tries, as one that is no member.
- **Fix.** A head on the keepers' roll gets 70, which outlasts a hand-over. Its loss counts as out of reach.
- **Also.** Keepers that had ended cost 30 s each, one after another, since only the one with the batch was tried. All are now written to each second.
- **Cost.** A drain whose values fit nowhere else took 70 s beside a former member's keeper, which was [mended later](a-former-member-holds-up-drains.md).
- **Test.** `test_a_drain_waits_for_an_heir_that_is_between_two_keepers`.
- **Not enough.** A model that tested the fix found that a keeper with no value leaves the roll as it ends. The hint by which it declared its hints moved stays, so such a head now gets 30 tries. In a pool of one device, a keeper at first published it only as it stopped, so one that was killed got five. Now every keeper publishes it as it starts. The test is `test_a_drain_waits_for_an_empty_heir_that_is_between_two_keepers`.
