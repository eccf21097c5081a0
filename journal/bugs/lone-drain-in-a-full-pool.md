# A lone host's drain in a full pool lost values that fitted

- **Found by** a model that read the drain's code for losses, and then tried the plainest case.
- **How it showed.** With no fault and no other claim, 105 of 1,330 values went, 10 blocks were then free, and the drain reported 5. With four heirs, 501 of 5,350 went.
- **Cause.** Each heir needed a partly filled block of its own, and the leaver dropped more values to make way at each standstill. What heirs evicted of their own was not counted.
- **Fix.** [The leaver gives its blocks](../giving-blocks.md). That also ends the losses beside other hosts' claims, since a given block is never free.
- **Test.** `test_a_lone_drain_in_a_full_pool_loses_no_value_and_stores_none`.
