# A new worker did not wait for a restarting device

- **Found by** a model that tested default options.
- **How it showed.** A worker that had connected while a device was away got `Unavailable` at once for its loads and stores there, whatever their timeout.
- **Cause.** Such an access needs a tenancy to wait on, and the worker had none yet.
- **Fix.** It waits for the tenancy until its deadline, unless the device is removed, the host banned or the worker closed.
- **Cost.** A new user of the cache now waits its timeout for a value on a dead device, as an older one does.
- **Test.** `tests/python/test_late_device.py`, which failed before.
