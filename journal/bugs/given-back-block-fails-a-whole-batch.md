# A block that is given back under a set fails the rest of its batch

- **Found by** a model that ran the cache's tests under ThreadSanitizer. **It is open.**
- **How it showed.** At a quota, with four batches under way, the keeper was asked for one block of eight. One batch then stored 7 of 24 values.
- **Cause.** By the code, the store to that block is rejected, so the writer drops its link to the keeper, and tries no further item.
- **Fix.** Not tried. Take a new link after a store that was rejected and did not time out, and set those items again.
- **Cost.** None yet.
- **Test.** `test_sets_take_turns_with_a_batch_that_has_all_the_room[quota]` meets it in some runs under ThreadSanitizer. No test shows it every time.
