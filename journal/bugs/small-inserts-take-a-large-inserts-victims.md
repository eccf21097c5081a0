# Small inserts take a large insert's victims

- **Found by** a model that tested the workers. **It is open.**
- **How it shows.** In a full pool, one thread claims 100 blocks with an `evict` that takes 3 ms, while another inserts single blocks. The large claim ends thousands of victims, and is refused at its timeout. The cache does not shrink.
- **Cause.** From reading the code: the blocks of ended victims belong to no call, so each small insert renews them and evicts nothing. Setting them aside for the call that ended them was not tried.
- **Test,** expected to fail: `tests/cluster/test_open_room.py`, `test_a_large_insert_is_granted_beside_small_ones`.
