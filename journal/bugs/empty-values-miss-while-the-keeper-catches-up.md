# A host missed its own empty values when a device came or went

- **Found by** CI, in a test of drains. A loop of gets during `tenure device remove` then showed it in 6 runs of 6, for up to 42 ms.
- **Cause.** Users [pass over empty shared values](a-shared-delete-trusts-a-missing-hint.md) while their eras differ from the keeper's. They look every 10 ms, and the keeper every 50.
- **Fix.** A call that finds an empty value then waits for the two to agree, for up to a tenth of its timeout, and looks again. The rule that the model checks is unchanged.
- **What lost.** Comparing the eras device by device needs no wait, but a removal can itself make the keeper drop those values.
- **Cost.** Beside a paused keeper that has missed such a change, that miss now takes the whole tenth.
- **Since then** such a value lies in a block, and both the rule and this wait are gone.
- **Test.** `test_an_empty_value_hits_though_its_keeper_hears_of_a_removal_late`.

Other hosts' misses after a removal have another cause, and remain: the removed device's hints are gone until the holder hears of it. Holders would have to publish on two devices during a drain.
