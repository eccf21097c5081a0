# `sudo tenure keys rotate` stopped the pool

- **Found by** a model that tested the guards.
- **How it showed.** The new key was root's, so the device that the command stopped could not start again.
- **Cause.** Files were made for the caller, not for the folder's owner.
- **Fix.** What root writes in a folder goes to that folder's owner, before the file gets its name. Any other user than the owner is refused. `cluster.toml` now also has its mode before it has its name, so no daemon can find it unreadable.
- **Cost.** One more sync for each file.
- **Test.** `tests/commands/test_rotation.py`, `test_what_root_writes_stays_the_owners`.
