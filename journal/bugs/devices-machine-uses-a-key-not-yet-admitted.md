# In step 1 of a rotation, commands on a device's machine were refused

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** Between the copy of the keys and the device's restart, `status`, `health` and `who` there said that the key was wrong. `ce9eb04` does not.
- **Cause.** That machine derived the managers' key from `root.next.key` as soon as the file existed. Its files are the same from step 1 to step 3, so neither root is always right.
- **Fix.** Such a folder gives both keys, and a dial that is refused the newer tries the older.
- **Cost.** Until a device has done step 1, it counts a failed handshake for each such connection.
- **Test.** `tests/commands/test_rotation.py`, `test_commands_work_on_a_devices_machine_throughout`.
