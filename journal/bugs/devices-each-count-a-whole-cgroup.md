# Devices each counted the whole of their cgroup

- **How it showed.** Two devices with a `memory_budget` of 1 GiB shared a cgroup of 512 MiB. Each sized its capacity by all of that, so not every granted block could be written.
- **Cause.** `BudgetWatch` divided a file system's room among neighbours, but not a cgroup's. Default budgets hid that, since they are divided already.
- **Fix.** Each device notes in its superblock which cgroups limit it, by their inodes. Each such group is divided among the devices that name it, by the file system's rule.
- **Test.** `test_devices_divide_the_limit_of_a_cgroup_that_they_share`.

| Other option | Why not |
|---|---|
| Divide among all neighbours | A unit with a limit of its own would lose most of it |
| Read each neighbour's `/proc/PID/cgroup` | One that is restarting has no process, and containers hide each other's |

**Left.** A device cannot see one of another pool, of 0.4.0, or whose memory's file is hidden from it. It counts only what those have written, as for any other program.
