# Managers without their disks admitted a banned host

- **Found by** a model that tested the operator's tools.
- **How it showed.** Under `up`, the managers restarted while `cluster.toml` was spoilt, and the only device got new memory. A banned host was granted claims until the file was mended.
- **Cause.** A manager that starts from the stand-in has an empty policy, yet it set its `merged` word, which says that the device has all that is on its disk.
- **Fix.** Such a manager sets no `merged` word and goes by none. It still admits new memory on the word of a device that survived.
- **Cost.** With no such device, new memory admits nobody until the folder is of use again.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_manager_without_its_disk_admits_no_banned_host_to_new_memory`.
