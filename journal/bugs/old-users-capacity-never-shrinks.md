# A program of 0.3.0 never shrinks a namespace under a newer keeper

- **Found by** a model that tested the cache's fixes.
- **How it showed.** A namespace of 128 MiB, opened with a capacity of 16 MiB, still held 128 MiB after 300 sets. `ce9eb04` alone shrinks it.
- **Cause.** The keeper shrinks the namespace that a hello names, and old hellos name none.
- **Fix.** A hello with namespace 0 shrinks every namespace that it states, as it did in 0.3.0. A newer hello that opens none says 1.
- **Cost.** An old program shrinks its namespaces whenever it reconnects, as under its own keeper.
- **Test.** `tests/cache/test_cache_upgrade.py`, `test_a_program_of_the_last_release_shrinks_a_namespace_to_its_capacity`.
- **Since then.** The keeper refuses such a hello, and logs that the program needs an upgrade.
