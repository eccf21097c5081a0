# Extent calls blamed the device for a retired key

- **Found by** a model that tested the guards.
- **How it showed.** From a folder that had missed a rotation, `extent add`, `list` and `release`, and `Fabric.held_by`, said that the device does not answer.
- **Cause.** They dropped the status of the failed reading.
- **Fix.** They pass it on. A list whose key is refused fails, where it was empty.
- **Cost.** A release reads the pool's status once more.
- **Test.** `tests/extents/test_retired_key.py`, which failed before.
