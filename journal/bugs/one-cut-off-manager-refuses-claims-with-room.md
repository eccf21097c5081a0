# One manager that could not reach a device had claims refused with room

- **Found by** a model that tested the core under faults.
- **How it showed.** From 30 s after the cut, claims were refused and a cache evicted with half of the pool free, though another manager reached both devices.
- **Cause.** That manager shared out the one device, and workers applied such a share to claims on both.
- **Fix.** A worker ignores shares that leave out a device which answers it and does not drain. A device that admits nobody yet also counts in no share.
- **Cost.** Shares lapse for up to a second when a drain begins, and for as long as the cut-off manager's figures overwrite the other's.
- **Test.** `src/client/worker/back/figures_test.cc`, `SharesThatLeaveOutADeviceBindOnlyIfThatDrains`.
