# A get missed once before its host had heard of a removal (open)

**Found** by `test_gets_go_on_hitting_while_one_host_has_yet_to_hear_of_a_removal[asker]`, on a machine with a load of about 120 on 32 cores. One of some 4,000 gets missed, 26 s after the device's removal. The daemons' logs show nothing at that time, and the keepers' were not kept.

**Not traced.** The same build passed the test 64 times on the same machine. Nothing shows whether 0.6.0 has the fault. The test is unchanged.
