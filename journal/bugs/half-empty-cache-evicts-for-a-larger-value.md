# A half-empty cache evicted for a larger value

- **Found by** a model that tested 0.5.0.
- **How it showed.** With every other value of 64 KiB deleted, a set of 4 MiB evicted 32.
- **Cause.** A large value took no piece under 128 KiB.
- **Fix.** Where an eighth of the cache would stay free, it takes pieces from 4 KiB before it evicts. Such a value is slower to move. Gaps under 4 KiB still go unused.
- **Test.** `Store.PutsALargeValueIntoSmallGapsBeforeItEvicts`.
