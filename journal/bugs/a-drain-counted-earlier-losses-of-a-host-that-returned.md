# A device's drain counted earlier losses of a fenced host that returned

- **Found by** a model that tested the [report that outlasts a fence](an-agents-restart-blanked-a-drains-counts.md), which caused it.
- **How it showed.** A drain cost a host 144 values. Later it was fenced, and came back during another drain. No cache held a value, and that drain said that it had dropped 144.
- **Cause.** The command subtracts its first reading from its last. The first passed over hosts that were not live, and the keeper then repeated its old sum.
- **Fix.** A reading of the pool takes in the names of such hosts' slots, which a fence leaves as they were, and the command subtracts what they show of the same series.
- **Not chosen, and not built.** A keeper that cleared its sum at a fence would lose the counts of a drain that is under way, also where only one device has fenced it.
- **Cost.** A reading loads one more label for each slot that an absent host has ever used. A command that begins in the moment between the slot's reopening and the keeper's next report still counts from 0.
- **Test.** `test_a_devices_drain_counts_no_earlier_losses_of_a_host_that_returns`.
