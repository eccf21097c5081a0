# Devices each counted the whole of their cgroup

- **How it showed.** Two devices with a `memory_budget` of 1 GiB shared a cgroup of 512 MiB. Each sized its capacity by all of that, so not every granted block could be written.
- **Cause.** `BudgetWatch` divided a file system's room among neighbours, but not a cgroup's. Default budgets hid that, since they are divided already.
- **Fix.** Each device notes in its superblock which cgroups limit it, by their inodes. Each such group is divided among the devices that name it, by the file system's rule.
- **Test.** `test_devices_divide_the_limit_of_a_cgroup_that_they_share`.

| Other option | Why not |
|---|---|
| Divide among all neighbours | A unit with a limit of its own would lose most of it |
| Read each neighbour's `/proc/PID/cgroup` | One that is restarting has no process, and containers hide each other's |

## Other pools

A model saw by reading that two pools in one cgroup, or on one tmpfs, still counted the same memory.

- **Fix.** A device now notes how much it wants and how many blocks are held, and finds its account's other devices in their default runtime folders. They divide by the same rule.
- **A stopped device** cannot give way, so its whole promise would leave a new pool nothing. It keeps only what is held, or its equal part. An overcommitted one promises nothing, and counts as any other program.
- **Cost.** A pool that wants over half of a tmpfs or cgroup shrinks when a second one starts, until that one's memory is freed. Each device lists those folders four times a second.
- **Tests.** `test_devices_of_two_pools_divide_their_cgroup_and_keep_what_they_have_granted`, and the one after it.

## Memory that lies elsewhere

- **How it showed.** With one pool's `memory` outside its runtime folder, a second pool offered the memory of 160 blocks that the first had granted.
- **Fix.** Such a device leaves a note in its default runtime folder that names the file. `Accounts` decides which folders and notes to believe, in place of a second test of ownership.
- **Not chosen.** A symbolic link called `.memory`, which commands would take for a memory to guard or free.
- **Cost.** Such a device makes its default runtime folder even if `runtime` names another.
- **A tester of the fix**, a model, emptied `/dev/shm` as a logout does. The note was written only at a start, so two pools granted 440 blocks in a tmpfs of 300. A device now looks at its note four times a second, and they grant 214. `test_a_device_says_again_where_its_memory_is_once_that_note_is_removed` shows that. At first it worked the folder out each time, and so made a stray one in 3 of 16 moves of a running cluster's folder, which another model found.
- **Test.** `test_devices_of_two_pools_divide_their_cgroup_wherever_their_memory_is`.

**Left.** A device cannot see another pool's that is of 0.5.0, runs under another account, or is in another container. It counts only what those have written, as for any other program.
`test_devices_that_cannot_see_each_other_divide_their_cgroup` is expected to fail. Another account's figures would let any local user shrink a pool. Two containers share only the cgroup's count of use,
which could show a promise only if each device took its whole capacity at its start.
