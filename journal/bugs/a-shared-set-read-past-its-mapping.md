# A shared set by a process with little address space crashed it, or emptied the cache

- **Found by** a model that tested the cache under `ulimit -v`. 0.5.0 does not have it.
- **How it showed.** A set of a shared key that the host held ended in SIGSEGV, 6 times of 6. If the program's own memory lay behind the index's mapping, the index was retired as damaged, with every value of the host.
- **Cause.** Such a process maps only the entries, so that it can still erase. A failed shared set had begun to look up the host's copy, to spare one with the same bytes, and that reads the later tables.
- **Fix.** An index that is mapped in part finds nothing, whoever asks. So that set erases the host's copy, as any failed set may.
- **With even less room,** when not even the entries can be mapped, a set or delete retires the index on purpose, as in 0.5.0. The same tester lost 3 million values so. Erasing takes atomic changes of the entries, and the other choice is to leave a stale value. Mapping a window at a time was not tried. The manual now says so.
- **Test.** `test_a_shared_set_that_cannot_map_the_whole_index_only_fails`.
