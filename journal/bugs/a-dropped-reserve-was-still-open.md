# A dropped reserve was still open

**Seen** as `idle-reserves-empty`, in the short history of seed 13 under AddressSanitizer: a reserve with a ceiling of 24 had 26 blocks in hand.

**The check was wrong.** The load had just dropped one reserve and opened the next. Another thread was in a claim of 470 ms and still referred to the old one, which so stayed open.
A worker's reserves share one stock, and `block_count` is that stock's, so up to 48 were right.

The check now adds the ceiling of a reserve that was replaced but not closed, for as long as a claim or take from before that is under way. Having the load close each reserve would have been shorter, but would no longer test a drop.

Tests: `call_keeps_a_dropped_reserve_open` and the two stories after it, in `test_checker.py`.
