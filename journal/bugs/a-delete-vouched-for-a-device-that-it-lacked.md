# A delete returned False for a value on a device that its host had not heard of

- **Found by** a model that tested the cache.
- **How it showed.** After `device add`, a host with the old file deleted a key while the holder's keeper was restarting. The value survived.
- **Cause.** A keeper that is away stays on the roll only of the devices that have its blocks. The delete took the roll of its own devices for the whole.
- **Fix.** A delete returns `None` while the devices count more devices than its host knows, as a clear already failed.
- **Not chosen.** Keeping the keeper on every device's roll would need each device to know of offers on the others.
- **Cost.** Such a host's deletes still erase what they reach, but return `None` until it has the new file.
- **Test.** `test_a_host_that_has_not_heard_of_a_new_device_vouches_for_no_delete`.
