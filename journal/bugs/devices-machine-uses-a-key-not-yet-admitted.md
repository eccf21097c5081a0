# In step 1 of a rotation, commands on a device's machine are refused

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** Between the copy of the keys and the device's restart, `status`, `health` and `who` there said that the key was wrong. `ce9eb04` does not.
- **Cause.** That machine derives the managers' key from `root.next.key` as soon as the file exists.
- **Fix.** Open, and not tried: it was found too late to test a fix. Try the other root if a derived key is refused.
- **Cost.** None yet.
- **Test.** `test_commands_work_on_a_devices_machine_until_it_restarts_in_a_rotation`, which is expected to fail.
