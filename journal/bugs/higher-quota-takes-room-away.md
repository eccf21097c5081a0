# Raising a quota lowered it while a device was away

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** A host with 30 of 40 blocks could claim 5 more, but not once its quota was 50. A model that tested the operator's tools saw the same between `device add` and the new device's first grant.
- **Cause.** Any change of a quota or of the devices put each allotment back to its usual part, and no round can run without every device.
- **Fix.** Only a quota that falls resets them. New memory starts closed anyway.
- **Cost.** None.
- **Tests.** `LaggingDevice.LetsNoHigherQuotaTakeRoomAway` and `ThatIsBeingAddedTakesNoRoomAway`.
