# A get missed a value that passed through its own host

- **How it showed.** `test_gets_hit_at_every_host_while_most_of_them_leave` missed one value in one of about a hundred runs, with threads held up. The value had gone from one leaving host to another, and on to a third, in 130 ms.
- **Cause.** A get looks in its own index, asks the other hosts, and looks in its own index again. A value that came after the first look, and was given on before the second, was at no other host when they were asked. The run does not show which host's get missed, so that this was its cause is inferred.
- **Fix.** If the host has inherited anything during the call, the keys that missed are sought elsewhere once more, as those are whose own copies have failed.
- **Test.** `test_a_get_hits_though_its_value_passes_through_its_own_host`.
- **Open.** From reading: a third host's get can miss if the last heir answers it before a whole hand-over, and the giver only after.
