# A shared set by a process with little address space crashed it, or emptied the cache

- **Found by** a model that tested the cache under `ulimit -v`. 0.5.0 does not have it.
- **How it showed.** A set of a shared key that the host held ended in SIGSEGV, 6 times of 6. If the program's own memory lay behind the index's mapping, the index was retired as damaged, with every value of the host.
- **Cause.** Such a process maps only the entries, so that it can still erase. A failed shared set had begun to look up the host's copy, to spare one with the same bytes, and that reads the later tables.
- **Fix.** An index that is mapped in part finds nothing, whoever asks. So that set erases the host's copy, as any failed set may.
- **Test.** `test_a_shared_set_that_cannot_map_the_whole_index_only_fails`.
