# A late mount hid a device's memory, and `health` stayed clean

- **Found by** a model that checked what the code assumes of the machine.
- **How it showed.** A device started before the tmpfs of its `memory` was mounted, and served from the disk below. Its next restart found an empty folder, and lost every claim.
- **Cause.** It asked only whether its file still had a link, and whether `cluster.toml` still had the same path.
- **Fix.** It also compares its open file with what the path names now, and is not ready if they differ. At its start it warns of a file that is on neither tmpfs nor hugetlbfs.
- **Not chosen.** Refusing such a file. A running pool that has one could not be upgraded.
- **Test.** `test_health_names_a_device_whose_memory_a_late_mount_hides`.
