# A close during a device's stall can destroy a hand-over (open)

- **Found by** a model, as tester.
- **How it showed.** A device was paused for 13 s. Accepts timed out in their last step, and their programs closed their workers. Of 240 hand-overs, 2 to 7 reached no program.
- **Cause.** The device runs the accept's chain when it wakes. Only the worker could put the offer back, and `close` has given up by then. The slot's sweep frees the blocks.
- **Designs, none built.**
  - *The sweep offers them again.* A record stays `accepted` for a moment after the program has the claim, so a receiver that wrote and crashed would have changed bytes delivered again. It needs one more round trip before each delivery.
  - *`close` sends a put-back behind the chain, unasked.* The slot's fence can land between the two, and a link that has been silent for 5 s is gone.
  - *The worker lingers after `close` has returned.* Its reads and writes under way must then end without ending the tenancy, and some thread must turn its loop. This is the one to try.
- **Test.** `test_a_close_while_an_accepts_last_step_is_unanswered_leaves_the_hand_over`, which is expected to fail.
