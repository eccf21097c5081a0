# A revocation that arrived late fenced the new machine

- **Found by** a model that tested the operator's commands.
- **How it showed.** `host replace` ran while a device was down. The new machine attached there before a manager came, and then lost its claims because "its key was revoked".
- **Cause.** The order was tied to whichever incarnation the device had when it arrived.
- **Fix.** A revocation is tied to none. The device is asked to fence the head if the key that it attached with is revoked.
- **Cost.** None. A device or manager of 0.3.0 still fences either.
- **A regression.** A model that tested this fix gave the new key to the same machine. Its agent resumed the old incarnation on the late device, which then counted as having the new key, and kept its claims.
  The device now remembers the key with which an incarnation began, and fences it when its agent shows a later one. So the agent attaches afresh, and the late order spares its new claims.
  Memory from 0.3.0 does not say which key that was, so the first that is shown counts. Taking it for revoked would fence healthy hosts in an upgrade.
  At first the device did not note whose key it was. A model that tested this went back to 0.3.0, replaced a host and upgraded again, and the new machine was fenced.
- **Tests.** `Settling.ARevocationThatReachesADeviceLateFencesOnlyTheOldKey`, and `reaches_a_device_late` in `tests/commands/test_rotation.py`, and `a_second_upgrade` in `test_upgrade.py`.
