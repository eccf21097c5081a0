# Data that filled the tmpfs stopped more than stores

- **Found by** a model that tested the device.
- **How it showed.** Gives and adds failed, workers could not join, and a restart with more threads was refused.
- **Cause.** The blocks' data grew until the file system had nothing left.
- **Fix.** It stops an eighth short of that, and at most 256 MiB.
- **Cost.** That much less room for data where the tmpfs is the limit. One `fstatvfs` for each new chunk.
- **Test.** `test_data_leaves_room_on_a_tmpfs_for_hand_overs`.
