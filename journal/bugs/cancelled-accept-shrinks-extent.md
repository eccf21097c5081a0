# A cancelled accept of part of an extent freed the rest

- **Found by** a model that checked histories of calls.
- **How it showed.** After a cancelled asyncio `accept(blocks=2)` of 8 blocks, the next accept got 2.
- **Cause.** The library freed the rest as soon as it had won the extent.
- **Fix.** The rest stays with the [provisional claim](cancelled-accept-then-close-loses-the-give.md) until the program has it.
- **Cost.** The rest is held for as long as the event loop is busy.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_a_cancelled_accept_of_part_of_an_extent_puts_back_the_whole`.
