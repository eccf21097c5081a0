# A worker's own reserve got its takes refused within the quota

- **Found by** a model that tested the library's calls.
- **How it showed.** On three nearly empty devices, 1 to 2% of a worker's takes of mixed sizes were refused for a quota that they fitted. On one device about 1 in 60,000 was.
- **Cause.** The reserve gave way only if it had blocks at the instant of the refusal. An empty one refilled while the claim waited for its quota, or had a batch under way that counted for nothing because takes had outrun it. Small claims were then refused too, since a worker that has just been refused waits for no move.
- **Fix.** A claim that a device refuses for the quota stops the refills, waits for those under way and tries again, whether or not the reserve has blocks just then. None of a million takes was refused.
- **Cost.** One more try before such a refusal. The reserve stays empty while that claim waits.
- **Wrong guess.** That the take did not wait for the reserve's releases. Those go ahead of it. Stopping the refills only during the wait left 1 refusal in 200,000, where the reserve had emptied just after the device judged.
- **Test.** `tests/room/test_quota_moves.py`, `test_no_take_within_the_quota_is_refused`.
