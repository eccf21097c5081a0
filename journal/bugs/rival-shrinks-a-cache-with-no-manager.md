# With no manager, a hungry rival shrank an evicting cache

- **Found by** a model that tested a full pool.
- **How it showed.** A cache that inserted claims of mixed sizes lost half of its blocks within some dozens of inserts, though it was far below its share.
- **Cause.** What a victim had beyond the insert's need was freed, and the rival claimed it. With no manager no share binds, so nothing gave it back.
- **Fix.** While no manager runs and the device is all but full, the worker keeps those blocks for its next inserts, until none has renewed a block for a second.
- **Cost.** They lie idle meanwhile. A cache that inserts less than once a second still loses them.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `KeepsWhatIsLeftOfAVictimForASecondWhileNoManagerRuns`, and `tests/room/test_evicting.py`.
