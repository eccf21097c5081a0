# A pass read a value long after its clear

**Found** by a model that tested 0.6.0. A member that went on using its pass read the whole value 20 s after a clear had succeeded.

**Cause.** The keeper recalled letters only when it wanted their room, and each use renews a pass.

**Fix.** An erase or a clear succeeds only once the letters of all withdrawn values have ended. The lender holds its answer back until then. Erasers on the holder's own host change the index without asking the keeper, so they wait on three counts in it (`sharing/recalls.h`). The lender also recalls, unasked, the letters of values that have gone, which covers expiry and older libraries. A delete on a host whose keeper is paused in mid-loan now returns `None`, and one beside a loan takes about a millisecond more.

**Test.** `test_a_transfer_goes_no_further_once_its_value_is_erased` and `test_a_delete_does_not_succeed_while_a_paused_keeper_lends_the_value`, in `tests/cache/test_shared_cache_progress.py`.
