# A retried contiguous claim emptied its sibling's cache

- **Found by** a model that recorded histories.
- **How it showed.** A worker retried a run of 256 blocks every 5 ms, where none could exist. Its sibling's cache fell from 4,064 blocks to 532.
- **Cause.** The first refusal, as `full`, made the worker hungry for 2 s. Later ones, as `fragmented`, leave no standing claim, so after 1 s nothing capped its want, and every retry counted.
- **Fix.** A claim that is refused only for lack of a run is taken off what the worker asked for. The cache now gives up about 260 blocks, while the refusals are for a full pool.
- **Cost.** None.
- **Test.** `RetriesOfAClaimThatLacksOnlyARunAreNoWant` in `src/client/worker/back/figures_test.cc`.
