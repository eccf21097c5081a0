# Under managers of 0.3.0, a host within its quota renews nothing

- **Found by** a model that tested mixed releases. **It is open.**
- **How it shows.** A cache fills its quota, all on one of three devices of 0.4.0. While only managers of 0.3.0 run, each of its inserts waits 0.1 s for a part to be moved, and a small one may be refused. It made 80 in 8 s, against 2,900, and kept its size.
- **Cause.** A device of 0.4.0 renews nothing for a head that is above its share. The old managers leave the share at the usual part, however much the host rightly holds there.
- **What a fix would need.** The device would have to tell that from a host above its quota, and so read the managers' policy, which it never does. That was not tried: it ends with the managers' upgrade, which is the next step.
- **Test,** expected to fail: `tests/cluster/test_open_room.py`, `test_under_managers_of_the_previous_release_a_cache_within_its_quota_renews`.
