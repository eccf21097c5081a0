# A waiting insert never evicts again

- **Found by** a model that tested the library's calls. **It is open.**
- **How it shows.** A claim with `wait` and `evict` cannot fit at first. Another host then releases enough that evicting would do, but the claim evicts nothing, and is refused at its timeout.
- **Cause,** from reading the code. A claim that is hopeless at first becomes a plain wait for all of its time, which only free blocks can end.
- **Test,** expected to fail: `tests/cluster/test_open_room.py`, `test_a_waiting_insert_evicts_once_that_would_make_room`.
