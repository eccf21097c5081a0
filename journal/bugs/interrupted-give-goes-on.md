# An interrupted give went on

- **Found by** a model that tested the clients.
- **How it showed.** Ctrl-C ended a give that had sent nothing. The claim was dead at once, and the give took effect when the device came back.
- **Cause.** A give could not be cancelled, so the library left it to run to its own deadline.
- **Fix.** An interrupt calls a give off just as its timeout does: the claim stays, unless the last step has been sent. The same script's close, which ignored Ctrl-C, was mended with the library's other waits.
- **Cost.** None.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_a_give_that_is_interrupted_before_its_last_step_leaves_the_claim`.
