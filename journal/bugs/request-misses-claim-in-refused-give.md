# A request missed a claim whose give was being refused

- **Found by** a model that tested the control plane.
- **How it showed.** A worker that kept retrying a refused give was asked only for its other claims, however long the request stood.
- **Cause.** A claim leaves the worker's ledger during a give, and the worker remembers only the newest claim that it has been asked for.
- **Fix.** A request also looks at the claims that are being given.
- **Cost.** A listener may be asked for a claim whose give then succeeds.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_a_request_reaches_a_claim_whose_give_is_being_refused`.
