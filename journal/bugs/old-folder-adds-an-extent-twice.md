# An old folder added an extent twice

- **Found by** a model that tested the control plane.
- **How it showed.** From a copy of the admin folder that lacked a device, `extent list` showed nothing and an add with the same id made a second offer.
- **Cause.** Both looked only at the folder's devices.
- **Fix.** A device that the pool has and the folder lacks counts as unreached, and an add with an id refuses.
- **Cost.** None.
- **Test.** `tests/extents/test_release_requests.py`: `a_folder_that_lacks_a_device`.
