# Large claims within a quota keep waiting for the managers

- **Found by** a model that tested the library's calls. **It is open.**
- **How it shows.** A worker claims and releases up to 500 blocks within a quota of 512, on three devices. About 3% of its claims wait over 40 ms, and it makes under a tenth as many as with 0.3.0. This is new in 0.4.0.
- **Cause,** from reading the code. Managers move only as much of a quota as one claim needs. After a release the room is on the wrong device, and the next large claim waits for another round.
- **Test,** expected to fail: `tests/cluster/test_open_room.py`, `test_few_claims_within_the_quota_wait_for_it_to_move`.
