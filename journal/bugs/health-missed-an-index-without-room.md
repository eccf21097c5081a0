# `health` was clean while a cache evicted for lack of room in its index

- **Found by** a model that played [a newcomer](a-newcomers-first-hour.md).
- **How it showed.** With the run folder's tmpfs full, sets evicted in a pool with room. Only the keeper's log said why.
- **Fix.** The agent looks at that file system's free space each second, and reports a problem while the index could not grow. The evictions stay, since each value needs an entry.
- **Test.** `test_a_keeper_says_that_its_index_has_no_room`.
