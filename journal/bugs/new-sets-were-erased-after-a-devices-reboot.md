# After the devices had rebooted, the keeper erased new shared values as cleared

- **Found by** a model that tested the cache. It came with [the wiping of cleared values](a-deleted-value-stays-at-its-address.md).
- **How it showed.** For up to 2 s after the only device had lost its memory, shared sets returned `True`, and their values vanished. That was 7 of 8 reboots with a user paused in a set, and 7 of 115 under plain load.
- **Cause.** The namespace began again under a first epoch, which is below all later ones. The keeper still had the epoch that it had read from the lost memory, and took each new value for one from before a clear.
- **Fix.** A value that comes under a lower epoch than the keeper has read makes it forget that reading. So a value is erased only by an epoch that the keeper learnt after the value came.
- **Not chosen.** Forgetting when a connection starts afresh would depend on which device it was, and on which thread heard first.
- **Cost.** A set that was under way during a clear delays the wipe by up to 2 s.
- **Test.** `Store.ErasesNoValueByAnEpochThatWasReadBeforeItsSet`.
