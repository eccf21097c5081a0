# Managers whose disks hung brought no ban to a device that had been away

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** A ban exited with 1 while one device was down and both managers' disks hung. 15 s after the device came back, the banned host still wrote there. `ce9eb04` does the same.
- **Cause.** That of [the old quota](one-hung-manager-publishes-an-old-quota.md): the task that spreads the policy waited for the save.
- **Fix.** The same.
- **Cost.** None was measured.
- **Test.** That bug's test covers the cause. The finder's script passes now.
