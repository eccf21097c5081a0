# SGLang's context-parallel ranks shared one stage's note

- **Found by** a model that read the plug-in.
- **How it showed.** With stand-ins for SGLang, both ranks of an MLA model were told of the pages of the rank that had stored last.
- **Cause.** A page's key had `dcp_rank` and `dcp_size`, and the note's key did not.
- **Fix.** It has both.
- **Test.** `test_sglang_is_told_of_the_stage_of_its_own_context_parallel_rank`.
