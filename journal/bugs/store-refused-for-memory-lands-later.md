# A set that was refused for memory landed in another value

- **Found by** a model that tested the clients. Version 0.3.0 passed its script.
- **How it showed.** A set's first piece was refused for memory, and its connection was reset with the others still on their way. They arrived after the keeper had used the room again, and a get returned 512 KiB of the wrong key's bytes.
- **Cause.** The reason `memory` promises that nothing more lands. A store waited out a broken link only if the blocks were its own worker's, and a cache's user stores by the keeper's permits.
  A store by permits on several devices had the same fault in another way: it reported its first device's refusal, and hid another's timeout.
- **Fix.** A refusal that meets a broken link is told only once the device has answered on a newer one. Otherwise the call times out. Of several devices' errors, `memory` is told last.
- **Cost.** Such a refusal takes as long as the link is down.
- **Tests.** `worker_test`, `ARefusalForMemoryWaitsUntilNoPieceOnABrokenLinkCanLand` and `ARefusalForMemoryHidesNoOtherDevicesTimeout`.
