# Sets evicted values in a drain, while the added device was still arriving

- **Found by** a model that tested the operator's tools.
- **How it showed.** A pool's only device was swapped while a cache took 100 sets a second. 5 of 9 swaps lost 2 to 32 values, and 220 or more if the host's file came 3 s late. The drain reported none.
- **Cause.** A drain refuses claims at once. The mover waited for the new device, but a set took the refusal for a full pool.
- **Fix.** At its first refusal the keeper reads the devices. While one with its blocks drains, a set fails and evicts nothing if the host lacks a device or all that answer drain, and for 2 s after that or after the pool has grown.
- **What failed.** Without those 2 s, 1 of 9 swaps lost a value, presumably as the device arrived between the refusal and the reading. With them, but only for a host that knew of a missing device, 1 of 39 lost 23, presumably because the pool counts a device only once it has answered. With both, 0 of 63 lost any.
- **Mended in review.** At first any drained device counted, so a full cache on another failed every set while its host lacked an added one. And the reading had a patience of its own, which silenced the keeper for 0.8 s on a slow link. It now has what the claim has left of 0.5 s.
- **Cost.** Those sets fail. The first refusal after a grant takes one more round trip.
- **Not covered** (by reading). A cache that is already being refused, is refused for its quota, or gets no reading in that time, evicts for sets as before. No drain counts what sets evict.
- **Test.** `test_sets_evict_nothing_while_a_drains_new_device_has_yet_to_arrive`.
