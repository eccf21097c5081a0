# A wrapped generation listed a released extent as held

- **Found by** a model that followed the other models' leads.
- **How it showed.** In the narrow build, a released extent was listed at every fourth claim of the same blocks. The usual build would need 2³² changes of a word.
- **Cause.** An extent counts as held while its blocks have the words that its accept gave them, and a word can recur.
- **Fix.** Before a request takes any generation to 0 or to half its range, the device marks each block of each accepted record whose word has moved on. A word cannot recur without passing both points, and at one of them it is not the accept's word.
  The mark is the top bit of the block's number. Readers of 0.3.0 drop such a number as out of range, so they are right too.
- **A wrong guess.** It was first held that no fix exists, since no host may store to an accepted record, and a release cannot wait for a new one. But nothing need change at the release, only before the wrap, and the device may do it.
- **Cost.** One more comparison for each CAS, and one pass over the accepted records for each 2³¹ changes of a word.
- **Test.** `generations_wrap` in `test_extents.py`, in the narrow build.
