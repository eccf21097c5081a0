# The history check paired an accept with the wrong add

**Symptom.** Seed 18, with managers that forget, broke `extent-arrives` once under AddressSanitizer: an accept seemed to pass over two extents for a later one.

**Wrong guess.** Dozens of accepts were timing out, so the two extents might have been won and put back again and again. But none of those accepts had reached its last step.

**Cause.** The product was right. The accept asked for one block, and got block 121 of the oldest extent. Its worker released it 12 ms later. An add that had begun before the accept, and took 44 ms,
then offered block 121 again, to the same host under the same tag. Both adds fitted the accept, and the check chose the later.

**Fix.** If a claim may have ended before its add returned, or the add gave no answer, the tapes do not say which offer was taken. Such an accept now passes an offer over only if every unexpired offer
that fits it is later. If the claim outlasts the add, the check judges as before. `block_is_offered_again_as_its_accept_ends` in `test_checker.py` has both cases.
