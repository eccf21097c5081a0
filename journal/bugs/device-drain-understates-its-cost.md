# A device's drain understates its cost

- **Open.** Found by a model that tested the new counts.
- **How it shows.** With two caches and room for half, the drain cost about 950 values and reported 115 to 463.
- **Cause.** One cache's moves make the managers ask the other for blocks. That one cannot tell such a request from any other shortage, and reports nothing.
- **Test.** `test_a_devices_drain_counts_what_other_caches_give_up_for_it` is expected to fail.
