# The history check expected room from the drop of a lost claim

It was a fault of the check, and not of the product.

- **Found by** the long history of inserts, with seed 111.
- **How it showed.** `drops-make-room` failed with 854 of a worker's 1,641 claims refused, on a machine that hardly stalled.
- **Cause.** After a device lost its memory, the worker's oldest claims were lost ones. It dropped one at each refusal, which freed nothing, so it stayed at 810 blocks on a share of 759 for about 500 refusals.
- **Fix.** The check leaves out a claim that follows the drop of one that a fence or a wipe had surely ended. Its limits are as they were, and that history passes.
- **Test.** The story `dropped_claims_were_lost` in `tests/history/test_checker.py`.
