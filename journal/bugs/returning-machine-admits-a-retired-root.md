# A device's machine that had missed a rotation admitted a retired root key

- **Found by** a model that tested the operator's tools.
- **How it showed.** A machine was out of the pool during a rotation, and then got a device again. The retired managers' key lifted a ban through it.
- **Cause.** Copying deletes nothing, so the machine still had the `root.next.key` of the rotation before, and took it for the next root.
- **Fix.** Once keys have been rotated, a device's folder in `machines/` always has that file. Between rotations it repeats `root.key`, so a copy overwrites the old one.
- **Cost.** None. Folders that 0.3.0 wrote get the file with the next `host`, `device` or `keys` command that writes them.
- **Test.** `missed_a_rotation_admits_no_retired_key` in `tests/commands/test_rotation.py`.
