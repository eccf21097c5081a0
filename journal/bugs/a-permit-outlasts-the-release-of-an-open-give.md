# A permit still stores after `release`, if the claim's give timed out with an open outcome

- **Found by** a model that ran a recorded load against other fixes. 0.5.0 has it too.
- **How it showed.** A give timed out in its last step, and `release()` then returned `False` at once. Stores with the claim's permit worked for up to 2 ms more, in 34 of 34 such cases among 18,800 hasty gives. With that step held up, they work until the device gets it.
- **Cause.** The claim has left the ledger, so `release` only marks it. `DroppedPermits` writes no tombstone for such a claim, and the device still sees the giver's word.
- **Harm.** The block is still the claim's when such a store lands, so no other owner's bytes change. But if the give then succeeds, its receiver gets what was stored.
- **An attempt** had such a release wait, within its timeout, until the give had ended and the blocks were free or on offer. The finder's script then had no late store in 25 cases, and the unit tests and 1,500 seeds passed. But with the last step held up, the release waited for its whole timeout and raised, where 0.5.0 returns at once. That would hit the clean-up of a program whose give has just failed, so it was taken out.
- **Writing the tombstone at the release is wrong.** The give may have succeeded, and a sibling may have accepted and dropped the block. This tombstone would then replace that one, and let its permit store.
- **Fix.** The tombstones are written as the give begins, while no sibling can have the block, and are taken back if the claim returns. That is also when the claim's own reads and writes stop. They are written even if no permit has been issued, since one can be while the give is open.
- **Cost.** A give makes one `pwrite` for each run of up to 128 blocks, and a refused one two. A permit now fails during a give that is then refused.
- **Test.** `test_a_release_ends_the_permits_of_a_claim_whose_give_is_open`, and `test_permits_outlast_a_refused_give_and_end_with_a_later_drop`.
