# A small run ended all of a cache's claims on a draining device

- **Found by** the model that mended the shares, while it traced [a cache's falls in a drain](drain-under-a-quota-shrinks-a-sibling.md).
- **How it showed.** At its quota, a contiguous insert of 30 blocks ended claims of 148. In a longer load a cache fell from 244 blocks to 17.
- **Cause.** To save reading the tables, a small run first counts only on victims on the device of its last run. The oldest claims all lay on the draining device, so it went through those to get there.
- **Fix.** A worker that has blocks on a draining device reads the tables, and so counts on the free blocks.
- **Cost.** That reading, for such a worker's runs.
- **Test.** `test_a_small_run_does_not_end_all_of_a_caches_claims_on_a_draining_device` in `tests/room/test_quota_moves.py`.
