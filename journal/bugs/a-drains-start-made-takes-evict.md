# The start of a device's drain made takes evict beside free room

- **Found by** a model that drained devices under a load of takes. 0.5.0 has it too.
- **How it showed.** As a drain began, a worker's `evict` was called for nearly all that it held, though the other devices had over 3,000 free blocks. That happened at up to 11 moments in 24 drains.
- **Cause.** A refill in a hurry renews dropped blocks, and such an order asks only their device. `note_ceiling` took that device's refusal for the pool's, and let the worker grow by half the order for 250 ms.
- **Fix.** In a pool of several devices, such an order sets no ceiling if the device has refused the renewal itself, which one that is merely full does not. The next batch that asks them all still sets one.
- **A first version** never took a ceiling from such an order. A full pool that is short of packets then recovered more slowly from a burst, which a placement test showed: 8,657 grants a second where it needs 8,960.
- **A second** went by the other devices' last known free blocks. It failed that test too, and the drains evicted again in 2 of 3 runs.
- **A tester of the fix**, a model, still saw evictions in 3 of 4 runs with five devices. An order whose dropped blocks had gone meanwhile searched the draining device, so no renewal was refused. Such an order now sets a ceiling only if the figures show a share or a race for the last blocks. 4 of 4 runs pass, and so does the burst.
- **Under a quota** it still happened, with up to 520 victims, and for two more causes. [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md) has those, and replaces the rule above.
- **Tests.** `Take.MayStillGrowAfterADrainingDeviceHasRefusedARenewal` and `Take.MayStillGrowAfterARenewalWhoseBlocksAreGoneHasSearchedADrainingDevice`.
