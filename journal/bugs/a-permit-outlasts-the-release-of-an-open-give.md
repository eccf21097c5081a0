# A permit still stores after `release`, if the claim's give timed out with an open outcome (open)

- **Found by** a model that ran a recorded load against other fixes. 0.5.0 has it too.
- **How it showed.** A give timed out in its last step, and `release()` then returned `False` at once. Stores with the claim's permit worked for up to 2 ms more, in 34 of 34 such cases among 18,800 hasty gives. With that step held up, they work until the device gets it.
- **Cause.** The claim has left the ledger, so `release` only marks it. `DroppedPermits` writes no tombstone for such a claim, and the device still sees the giver's word.
- **Harm.** The block is still the claim's when such a store lands, so no other owner's bytes change. But if the give then succeeds, its receiver gets what was stored.
- **Not attempted.** Writing the tombstone anyway is a few lines. But the give may have succeeded, and a sibling may have accepted and dropped the block. This tombstone would then replace that one, and let its permit store.
- **Test.** `test_a_release_ends_the_permits_of_a_claim_whose_give_is_open` is expected to fail.
