# Managers that kept restarting never fenced

- **Found by** a model that tested under stress.
- **How it showed.** Each manager restarted every 2 s, and a dead host kept its blocks for good.
- **Cause.** The count of silent polls lived only in a manager's memory.
- **Fix.** Managers keep the longest count on the device, and one that starts carries on from it towards the 30 s in all. It counts polls, so a stall still adds nothing.
- **Cost.** A store for each poll while a host is silent.
- **Test.** `SilenceTest.ADeadHostHasThirtySecondsInAllThoughManagersKeepRestarting`.
