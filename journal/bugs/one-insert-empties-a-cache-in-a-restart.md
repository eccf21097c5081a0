# In a device's restart, one insert emptied a cache

- **Found by** a model that tested workers under faults.
- **How it showed.** One `claim(1, evict=...)` ended up to 3,795 of 8,192 claims, though its `evict` passed over late ones.
- **Cause.** There were two tests for an unusable device. After two failed dials, about 1 ms, its victims no longer lessened the lack. But it became late only after 4 to 51 ms,
  and only victims on a late device were limited. Nothing else bounded the loop.
- **Fix.** A device that is down is made late before victims are asked for. Besides, whatever the cause, a call whose victims have stopped lessening its lack
  ends no more until the devices have answered anew: see [evicting is paid for by progress](../evicting-is-paid-for-by-progress.md).
- **Cost.** One more pass over the devices in each decision, and a round of reads for a call that has stalled.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `SilentDevice.*`.
