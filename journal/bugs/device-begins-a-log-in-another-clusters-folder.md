# A device begins a log in another cluster's folder

**Open.** Found by a run of CI under ThreadSanitizer, in `test_up_leaves_alone_another_cluster_that_takes_its_folders_path`.

A device whose log is removed begins a new one at the same path. If another cluster's folder has taken that path, it does so there, unless `up` has stopped it first. No fix has been tried.

**Changed check.** That test asserted that no `device-0` appears at the path, and so lost this race now and then. It now asserts that the device which `up` restarts has no file open there.
The rest of the assertion is in `test_a_device_begins_no_log_in_another_cluster_that_takes_its_folders_path`, which is expected to fail.
