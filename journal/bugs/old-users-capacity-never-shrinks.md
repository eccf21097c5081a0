# A program of 0.3.0 never shrinks a namespace under a newer keeper

- **Found by** a model that tested the cache's fixes.
- **How it showed.** A namespace of 128 MiB, opened with a capacity of 16 MiB, still held 128 MiB after 300 sets. `ce9eb04` alone shrinks it.
- **Cause.** The keeper shrinks the namespace that a hello names, and old hellos name none.
- **Fix.** Open, and not tried: it was found too late to test a fix. For such a hello, shrink the namespaces whose capacity is new on that connection.
- **Cost.** None yet.
- **Test.** `test_a_program_of_the_last_release_shrinks_a_namespace_to_its_capacity`, which is expected to fail.
