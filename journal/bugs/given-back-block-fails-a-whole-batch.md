# A block that was given back under a set failed the rest of its batch

- **Found by** a model that ran the cache's tests under ThreadSanitizer.
- **How it showed.** At a quota, with four batches under way, the keeper was asked for one block of eight. One batch then stored 7 of 24 values.
- **Cause.** The store to that block was rejected, and the writer took that as it takes a timeout: it dropped its link to the keeper, and tried no further item.
- **Fix.** If the keeper has withdrawn the reservation, the writer sets that item and the later ones again, three times at most with no progress. The later ones stay hidden until then, so that no value shows twice. That now also holds after a lack of memory. Making the keeper wait for the writer would have let a paused user hold back a block.
- **Cost.** Up to 256 MiB of a batch is written twice.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_batch_outlasts_the_giving_back_of_a_block_that_it_writes_to`.
