# An extent that fitted the quota was refused

- **Found by** a model that tested room and refusals.
- **How it showed.** An add of 200 blocks was refused under an unused quota of 512, on four devices.
- **Cause.** A device enforces its part of a quota. The managers move the parts for the wants in workers' records, and an operator has none.
- **Fix.** The add runs a round of its own, as `tenure quota` does, and tries again. It also [tells the managers](add-over-a-slow-link-times-out.md), so that they do not undo that.
- **Cost.** With no manager, the parts stay where the add put them.
- **Test.** `test_an_extent_that_fits_the_quota_is_added` in `tests/room/test_quota_moves.py`.
