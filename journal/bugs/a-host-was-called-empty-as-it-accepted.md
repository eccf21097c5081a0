# A host could be called empty while it accepted blocks

- **Found by** a model that read the code, after [the same mistake between hosts](a-device-was-called-empty-during-a-hand-over.md).
- **How it showed.** Never in a running pool. With a load of a head's record stopped between two words, 3 blocks counted as 0. `host drain`, `host remove` and `Fabric.held_by` go by that sum.
- **Cause.** A load takes `owned` and then `offered`. An accept adds to the first and then takes from the second, and can do both in between.
- **Fix.** The device counts such moves for each head, at the moment when the words are in both counts. It copies a head's record again if one came meanwhile. Its own checks of quotas read the same way.
- **Not chosen.** Reading `owned` a second time, and keeping the larger, misses blocks that are accepted and then put back. It also counts twice what is not moving any more.
- **Cost.** Two more loads for each record that is read, and one addition for each accept. A device of 0.5.0 has the fault until it is upgraded.
- **Test.** `BarrierTest.AHeadsCountsHaveTheBlocksThatItAcceptsBetweenTheirReadings`, which stops the load by a page fault.
