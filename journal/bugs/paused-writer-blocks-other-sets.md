# A paused writer made all sets of its namespace fail

- **Found by** a model that tested the cache.
- **How it showed.** Sets of one byte failed for as long as the pause lasted.
- **Cause.** Reservations never lapsed, and counted towards the capacity.
- **Fix.** A writer's process gives a sign of life in the index every 100 ms. A set that finds no room takes the reservations of those that have been silent for 2 s. Going by a reservation's age would have let slow writers rob each other for ever. A set that reservations leave no room for also evicts nothing now.
- **Cost.** A writer of 0.3.0 gives no sign, so after 2 s it counts as paused.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_paused_writer_loses_its_room_to_a_set_that_finds_no_other`.
