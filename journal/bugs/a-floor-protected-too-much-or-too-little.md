# A floor protected too much, or too little

**Found** by a model as a tester. A tenant at four times its floor cost another up to 384 of its 512 newest pages. One that had been above its floor and was now below lost a quarter. With 400 exceeded floors, letters filled four cores, and nearly all remote gets missed.

**Cause.** Every host but the coldest protected the whole floor. A keeper loaded the stakes only when its own bytes changed. Each surplus caused a letter, and each letter an exchange.

**Fix.** The hosts divide the surplus by what they hold, and look again in each sweep and after each fall. Floors cause no letters. A restarted keeper has its floors before it serves. See [Keeping limits and floors across hosts](../rules-across-hosts.md).

**Test.** `Stakes.DivideAFloorAmongTheLiveMembers`, `test_a_floor_protects_what_is_left_once_another_hosts_part_has_gone`.
