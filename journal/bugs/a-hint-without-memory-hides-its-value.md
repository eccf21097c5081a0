# A hint that got no memory hid its value for an hour

- **Found by** a model that read the code. It was reproduced in a unit test of the device.
- **Cause.** A page of hints gets memory only if the device has some to spare. A refusal counted as a success, and the keeper tried again an hour later.
- **Rejected.** Trying again sooner. A full pool may never have memory to spare, so the value would stay hidden, while every keeper went through its whole index over and over.
- **Fix.** The device remembers the refusal, in the byte that it has for each page anyway. It answers loads of that page with a flag for every key, so askers ask every member. When the page gets memory, the flags are written to it, and lapse as others do. A restart forgets the refusal, but keepers then publish everything again.
- **Cost.** Misses on such a page take three more round trips.
- **Test.** `CacheArea.AHintThatGetsNoMemoryLeavesAFlagUntilItIsPublishedAgain`.
