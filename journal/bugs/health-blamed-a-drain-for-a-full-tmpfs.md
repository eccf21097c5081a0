# `health` blamed a drain for a full tmpfs

- **Found by.** A model, testing 0.5.0.
- **How it showed.** It advised `device undrain` when nothing drained.
- **Cause.** It took a pool with nothing to share for a drained one.
- **Fix.** `pool-drained` goes by the devices' duties, and a capacity of 0 is `backing-short`.
- **Test.** `tests/monitor/test_health_causes.py`.
