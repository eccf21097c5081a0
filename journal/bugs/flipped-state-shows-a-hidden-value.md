# A flipped bit in an entry's state brought back a deleted value

- **Found by** a model that tested the cache's fixes.
- **How it showed.** With the keeper paused, a get returned a deleted value after *valid* was flipped. A flip of *writing* would have shown bytes that were not yet stored.
- **Cause.** The checksum cannot cover the state, which users change in one atomic step.
- **Fix.** Each of the two bits has a second witness. An erase also sets *erased*. A reservation's time of use is marked *unfinished*, which writers of 0.3.0 clear too, since they renew that time before they finish. The keeper checks it before it counts or frees an entry.
- **Cost.** None measured. An erase by a program of 0.3.0, or under a keeper of 0.3.0, has no second witness.
- **Test.** `Store.NoFlippedBitOfAStateShowsAnErasedOrUnfinishedValue`, and `test_a_flipped_bit_in_an_entrys_state_brings_back_no_earlier_value`.
