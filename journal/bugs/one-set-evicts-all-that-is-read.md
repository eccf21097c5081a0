# One set evicted every value that was being read

- **Found by** a model that tested the clients.
- **How it showed.** Beside a batch of gets, or after its reader was killed, one set of one page evicted all 256.
- **Cause.** A victim with readers freed nothing until they were done, so the keeper went on to the next.
- **Fix.** An evicted value's room is free at once. Its readers see the new version, and miss. Values that were replaced or erased still wait for their readers, or a key that is set often could keep missing.
- **Cost.** A get misses if its value is evicted under it.
- **Test.** `cache_test`, `Store.ValuesThatAreBeingReadAreEvictedOnlyAsFarAsNeeded`.
