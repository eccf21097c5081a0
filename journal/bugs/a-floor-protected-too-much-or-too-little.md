# A floor protected too much, or too little

**Found** by a model as a tester. A tenant at four times its floor cost another up to 384 of its 512 newest pages. One that had been above its floor and was now below lost a quarter. With 400 exceeded floors, letters filled four cores, and nearly all remote gets missed.

**Cause.** Every host but the coldest protected the whole floor. A keeper loaded the stakes only when its own bytes changed. Each surplus caused a letter, and each letter an exchange.

**Fix.** The hosts divide the surplus by what they hold, and look again in each sweep and after each fall. Floors cause no letters. A restarted keeper has its floors before it serves. See [Keeping limits and floors across hosts](../rules-across-hosts.md).

**The fix had a fault,** which a model found as a tester. For 0.4 s after one host's part was deleted, another still lent its own, and a request took 170 of the floor's 200 values. A delete now wakes its keeper, and a host looks again before it evicts for a debt. That also ends most of the time in which a writer at a limit evicted for deleted values.

**Test.** `test_a_floor_is_whole_just_after_another_hosts_part_is_deleted`, `Stakes.DivideAFloorAmongTheLiveMembers`, `test_a_floor_protects_what_is_left_once_another_hosts_part_has_gone`.
