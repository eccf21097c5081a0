# An offer was put back after its deadline

- **Found by** the short history check, as `offers-lapse`.
- **How it showed.** A worker was paused in the last step of an accept. When it woke, the accept had timed out, and the extent was listed as open again 1.4 s after its deadline.
- **Cause.** A put-back looked at the deadline only if it found no room. It also gave the blocks to a waiting accept before it looked.
- **Fix.** No record is written for a deadline that has passed. The worker frees the blocks, and ends the old record as expired.
- **Cost.** None. A hand-over that the program did have has no record left, so its end is not counted as an expiry.
- **Tests.** `PutBack.AnExtentPastItsDeadlineExpiresAndIsNeverOnOfferAgain`, and `after_its_deadline` in `test_hand_over_ends.py`.
