# A new pool admitted the keys of an earlier one on its machines

**Found** by a model that tested 0.6.0. A pool that had rotated its keys was replaced by a new one, by the manual's steps. The old admin folder could then ban the new pool's hosts, and `health` was clean.

**Cause.** The devices' machines still had the old pool's `root.next.key`. Copying deletes nothing, and the new folder had a file to overwrite it only once that pool had rotated too.

**Fix.** A device's folder always has the file.

**Test.** `test_a_devices_machine_admits_no_key_of_the_pool_that_it_came_from`, in `tests/commands/test_rotation.py`.
