# `up` in a copy of a folder ended the original's claims

- **Found by** a model that tested the operator's commands.
- **How it showed.** `cp -a pool copy; tenure up --dir copy` exited with 1, and by then every host of the original had been fenced as `reattached`.
- **Cause.** `up` started all its daemons at once. The copy's device could not bind, so the copy's agents reached the original's device with empty run folders, which looks like a boot.
- **Fix.** Before any change, `up` refuses if another cluster with daemons or memory has reserved a device's port, or if a daemon that it did not start holds the memory or a run folder. It then starts the devices alone, and goes on only when each one answers with the id of the memory file here. Asking only whether the address answers was not enough: while the original's device restarts, the copy's would take its port.
- **Cost.** `up` takes a few tens of milliseconds longer. A pool from `init` reserves no ports, so on loopback `up` in its admin folder can still take the port of a device that is down.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_in_a_copy_leaves_the_original_alone` and `test_up_in_the_admin_folder_of_a_running_pool_starts_no_agent`.
