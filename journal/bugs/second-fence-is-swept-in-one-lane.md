# A large fence just after a small one is swept in one lane

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** On 8 TiB with round trips of 40 ms, 3.9 million blocks took 11.9 s to be free, against 5.7 s in the other order. `ce9eb04` takes 10.9 s.
- **Cause.** A pass keeps lanes only for the heads that it began with, but its list has everyone's words.
- **Fix.** Open, and not tried: it was found too late to test a fix. Keep lanes while loads come back full.
- **Cost.** None yet.
- **Test.** `test_a_large_fence_just_after_a_small_one_is_free_in_time_on_a_slow_link`, which is expected to fail.
