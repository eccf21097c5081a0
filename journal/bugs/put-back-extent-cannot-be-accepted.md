# An extent that was put back with a gap could not be accepted

- **Found by** a model that tested the clients.
- **How it showed.** After `release_blocks` and `put_back`, the extent stood on offer and every accept timed out.
- **Cause.** It was offered with its gaps, and an acceptor takes an extent with gaps for unsound.
- **Fix.** It is offered without them. It is blank, so its offsets mean nothing.
- **Cost.** None.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_an_extent_that_is_put_back_without_some_blocks_can_be_accepted`.
