# A revocation that arrived late fenced the new machine

- **Found by** a model that tested the operator's commands.
- **How it showed.** `host replace` ran while a device was down. The new machine attached there before a manager came, and then lost its claims because "its key was revoked".
- **Cause.** The order was tied to whichever incarnation the device had when it arrived.
- **Fix.** A revocation is tied to none. The device is asked to fence the head if the key that it attached with is revoked.
- **Cost.** None. A device or manager of 0.3.0 still fences either.
- **What is left.** A model that tested this fix gave the new key to the same machine. Its agent resumed the old incarnation on the late device, which then counts as having the new key, and so keeps its claims. The device would have to remember the key that an incarnation began with. That was not built. `tests/cluster/test_open_commands.py` is expected to fail.
- **Test.** `Settling.ARevocationThatReachesADeviceLateFencesOnlyTheOldKey`.
