# A limit counted the values of a host that had just been fenced

**Found** by a model as a tester. Under a limit of 100 MiB, one host held 45 and another 48. The second was fenced, and a third stored 48 at once. The first lost 40 of its 45 values.

**Cause.** The fenced host was back on the roll within milliseconds, with its last stake. Its keeper then published the same again, until its next probe showed that the blocks were gone.

**Fix.** A device ends a host's stakes as that joins the roll. A keeper publishes none that counts while it holds blocks of an era that has ended. For that quarter of a second, others do not count what it has left.

**Test.** `test_a_fenced_hosts_values_stop_counting_at_once`.
