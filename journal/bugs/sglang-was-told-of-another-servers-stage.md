# SGLang's first stage was told of another server's second

- **Found by** a model that tested the plug-ins, with stand-ins for SGLang.
- **How it showed.** Two servers in one namespace differed in the type of their Mamba states. A look-up for a later stage answered for whichever had stored last.
- **Cause.** A stage's note had one prefix for each pool's name.
- **Fix.** The name in the note includes the states' type.
- **Not chosen.** A note for each set of pools would part stages whose pools differ, and they would never hit.
- **Cost.** A first stage is told only of pools that it has too.
- **Test.** `test_sglang_is_not_told_of_the_stage_of_a_server_with_other_mamba_states`.
