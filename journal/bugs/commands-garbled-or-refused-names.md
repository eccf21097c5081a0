# The commands garbled long names, and refused the empty one

**Found** by a model as a tester. Two names that shared 96 bytes got one row, one that was cut inside a character was shown in hex, and `set --json` escaped quotes twice. The namespace with the empty name could be neither limited nor cleared.

**Cause.** The list summed by the cut name. A cache opens the empty name, but the commands refused it.

**Fix.** Rows go by identity. A name is cut at a character, and ends with its hash. The commands take `""`.

**Test.** `test_long_and_odd_names_are_listed_apart_and_as_text`, `test_the_empty_name_can_be_limited_and_cleared`.
