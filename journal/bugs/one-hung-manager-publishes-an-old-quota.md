# A manager whose disk hung made a cache evict down to an old quota

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** With one of two managers stuck in a save, a quota was raised from 256 blocks to 2,048. A cache of 1,000 blocks then fell to 256. The fix for [hung disks](hung-disk-under-every-manager-stops-fences.md) brought this in.
- **Cause.** The task that reads the policy from the devices also waited for the save, while the fair shares went on from the policy that it had last read.
- **Fix.** A task of its own saves the latest policy and confirms it.
- **Cost.** None was measured. Claims, takes and transfers do not pass through it.
- **Test.** `test_a_manager_whose_disk_hangs_evicts_nothing_for_an_old_quota`, which failed with 256 blocks before.
