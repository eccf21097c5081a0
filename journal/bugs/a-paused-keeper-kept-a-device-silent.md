# A paused keeper kept a device marked as silent

**Found** by a model that tested 0.6.0. A keeper was paused during a device's outage. Every get missed until it resumed, though the device was back.

**Cause.** The keeper notes silent devices in the index so that gets miss at once, and only it took the notes back.

**Fix.** While there is a note, each user's thread surveys the devices, and takes back the notes of those that answer. Gets still miss for up to 0.2 s after the device's return.

**Test.** `test_a_device_that_comes_back_while_the_keeper_is_paused_serves_gets`, in `tests/cache/test_shared_cache_progress.py`.
