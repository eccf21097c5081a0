# A failed write left a copy of a key behind

- **Found by** a model that read the code of the commands.
- **How it showed.** `root.key.N.new` stayed in the keys' folder, where no rotation would remove it.
- **Cause.** A draft was removed only if writing it failed, and not if a later step did.
- **Fix.** It is removed after any failure.
- **Cost.** None.
- **Test.** `Local.AFailedWriteLeavesNoDraft`.
