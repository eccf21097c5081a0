# SGLang's first pipeline stage was answered for itself

- **Found by** a model that imitated SGLang's calls. A lookup said that stage 1 had 16 pages, and it could load 4.
- **Cause.** The plug-in ignored the stage that a lookup names. It could not compute that stage's keys either, since they cover its layers.
- **Fix.** Each later stage keeps a note of its keys' prefixes in the cache, under a key that all stages can compute. The first reads it at most once a second.
- **A tester of the fix** restarted a server with one more pool, and the old note hid its pages for good. Each process now writes its own pools into the note.
- **Rejected.** Leaving the layers out of the keys would lose stored pages, and let servers with other partitions share theirs.
- **What is left.** With private caches on several nodes, the first stage cannot see the others. It still goes by its own pages there, since saying 0 would end every prefetch.
- **Cost.** One `touch` for each transfer of a later stage.
- **Test.** `test_sglang_answers_a_lookup_for_the_pipeline_stage_that_it_names`. SGLang itself was read, and not run.
