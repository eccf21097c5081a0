# One batch emptied a namespace at a quarter of its capacity

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** Beside a namespace of 512 MiB on four devices, one of 32 MiB lost earlier values to a batch of 16 MiB, in about 30 of 40 trials.
- **Cause.** To keep a batch on one device, the store evicts a little early. It took a namespace to be full within an eighth of the whole cache, which a small one always is.
- **Fix.** The margin is a 16th of the namespace's own capacity. Below that, if only the sum of the capacities stops the cache from growing, the batch goes on where the room is. Mending the margin alone would have evicted the other namespaces instead.
- **Cost.** Such a batch may lie on two devices.
- **Test.** `TwoDevices.ABatchEvictsNothingWhileEveryNamespaceIsWellWithinItsCapacity`.
