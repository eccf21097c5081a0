# A slow start used up the wait for a mark

- **Found by** a model that tested the device.
- **How it showed.** A restored device waited 1.3 s for its file's lock, and then served workers at once.
- **Cause.** The second was counted from before the lock, the recount and the opening of the log.
- **Fix.** It is counted from the first connection. That also covers a device that listens before its network is up.
- **Cost.** After a slow start with no agent's mark, workers wait up to 1 s longer.
- **Test.** `Copies.TheWaitForAMarkBeginsWithTheFirstConnection`.
