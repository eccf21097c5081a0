# Raising a quota lowered it while a device was away

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** A host with 30 of 40 blocks could claim 5 more, but not once its quota was 50.
- **Cause.** Any change of a quota put each allotment back to its usual part, and no round can run without every device.
- **Fix.** A quota that rises resets nothing.
- **Cost.** None.
- **Tests.** `LaggingDevice.LetsNoHigherQuotaTakeRoomAway`.
