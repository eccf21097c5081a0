# An open `Fabric`'s first call failed after a device's restart

- **Found by** a model that followed the other models' leads.
- **How it showed.** 3 s after the device served again, `add`, `held_by` and `release` were `Unavailable` at once. The second call worked.
- **Cause.** A `Fabric`'s loop turns only inside calls, so the first request went out on the dead link.
- **Fix.** Each call dials afresh.
- **Cost.** A handshake for each call and device.
- **Test.** `tests/extents/test_release_requests.py`: `first_call_works_after`.
