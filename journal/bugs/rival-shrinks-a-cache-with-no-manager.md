# With no manager, a hungry rival shrinks an evicting cache

- **Found by** a model that tested a full pool. **It is open.**
- **How it shows.** A cache that inserts claims of mixed sizes loses half of its blocks within some dozens of inserts, though it is far below its share.
- **Cause.** What a victim has beyond the insert's need is freed, and the rival claims it. With no manager no share binds, so nothing gives it back.
- **Test,** expected to fail: `tests/cluster/test_open_room.py`, `test_with_no_manager_an_evicting_cache_keeps_its_size_beside_a_hungry_rival`.
