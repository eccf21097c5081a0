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

**Left.** A device cannot see another pool's that is of 0.5.0, runs under another account, or has its file elsewhere or in another container. It counts only what those have written, as for any other program.
`test_devices_that_cannot_see_each_other_divide_their_cgroup` is expected to fail. A list of paths would find the files that lie elsewhere, and was not built. Two containers share only the cgroup's count of use,
which could show a promise only if each device took its whole capacity at its start.
