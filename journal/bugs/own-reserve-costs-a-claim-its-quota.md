# A worker's own reserve gets its takes refused within the quota

- **Found by** a model that tested the library's calls. **It is open.**
- **How it shows.** On three nearly empty devices, 1 to 2% of a worker's takes of mixed sizes are refused for a quota that they fit. On one device about 1 in 60,000 is, and with no reserve none. In 0.3.0 it was 0.2% on three devices.
- **Cause,** from reading the code. The reserve gives way, but the take does not wait for those releases, and so still finds their blocks counted against the quota.
- **Test,** expected to fail: `tests/cluster/test_open_room.py`, `test_no_take_within_the_quota_is_refused`.
