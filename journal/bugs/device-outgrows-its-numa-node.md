# A device that was bound to a NUMA node granted more than the node had

- **Found by** a model that checked what the code assumes of the kernel, in an emulated guest.
- **How it showed.** Under `numactl --membind` on a node of 501 MiB, a device granted 628 MiB. The kernel killed it as that was written.
- **Cause.** The budget knew the machine's RAM, its cgroups and its tmpfs, but no nodes.
- **Fix.** The bound nodes are one more limited group, beside the cgroups. So the capacity follows other programs' use, neighbours on the same nodes divide them, and under overcommit a write fails before the kernel kills.
  The kernel tells the policy that really applies: that of a mapping of the file, which has the tmpfs's `mpol`, or else the thread's.
- **Not chosen.** Three quarters of the node as the default budget. That budget is shared among a machine's devices, so two devices with an expander each would have used three eighths of each. Nor `/proc/self/numa_maps`, which walks every mapped page.
- **Measured** in that guest: it now grants 388 MiB under `--membind` and 396 MiB under `mpol`, and all of that is written.
- **Tests.** `src/core/base/numa_test.cc` and `tests/device/test_memory_places.py`. Both use real policies and a made-up account of the nodes, since most machines have one.
