# A host's drain lost values without any fault

Found by the independent check, a model that wrote none of the code. Both faults were in the keeper of a host that passes its shared values on.

- **Its servers went on setting.** With no quota, each set evicted the coldest values, which are those that no heir has been offered yet. At 50 sets a second, a third of the old values were lost, and 95% of the new ones. Sets now fail from when the keeper hears of the drain, and 595 of 600 stay.
- **The drain was called off.** The keeper never looked again, and evicted everything when the bequest ended. It now reads the quota while it leaves, and stops if that is no longer zero. It needs an answer from every device for that.

**A wrong guess** was that the managers' figures say whether a host is still drained. They stop when all of its blocks lie on a device that is drained too. The bequest then ended, and `test_a_devices_drain_evicts_nothing_that_a_hosts_drain_has_yet_to_pass_on` failed.

Each has a test in `test_cache_drains.py` that failed before. The earlier tests of a host's drain never set during one, and never ended one early.

**The last five of 600** went before the keeper heard, since the devices refuse claims some tenths of a second before the managers' figures come. A keeper whose quota refuses it for the first time since a grant, or in 2 s, now reads the quota from the devices that answer. If it is zero, the set fails.
A reading at every refusal would cost each host at its quota a round trip every 5 ms. So a cache that was full already goes on evicting until it hears, as it would with no drain.
