# An edit of `transport` or `runtime` stopped every worker, and `health` was clean

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** Workers were sent to a ring socket that did not exist. After an edit of `runtime`, the device's next restart lost every claim.
- **Cause.** Agents follow the file, and a device reads it only when it starts.
- **Fix.** The device watches the file, and is not ready while that puts its memory or its ring socket elsewhere. `keys rotate` restarts no device that is not ready, which also spares one whose memory file was removed.
- **Cost.** Workers still wait until the edit is undone or the device restarts.
- **Test.** `tests/commands/test_up_endings.py`, `test_an_edit_that_a_device_cannot_follow_is_named_and_holds_up_a_rotation`.
