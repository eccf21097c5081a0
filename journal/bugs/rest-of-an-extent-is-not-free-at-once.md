# The rest of an extent was not free at once

- **Found by** a model that tested the fixes, as a lead.
- **How it showed.** Straight after `accept(blocks=1)`, another host was refused the other blocks 16 times in 200.
- **Cause.** The worker keeps the rest until the program has the claim, so that it can put the whole back, and then released it in the background.
- **Fix.** The accept waits for that release, for up to 50 ms. A C++ callback does not wait.
- **Cost.** A round trip for an accept of a part. In asyncio it holds up the loop.
- **Test.** `the_rest_of_an_extent` in `test_hand_over_ends.py`.
