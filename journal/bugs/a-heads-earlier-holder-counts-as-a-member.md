# A head's earlier holder counted as a member

- **Found by** a model that read the code. It was reproduced in a unit test of the device.
- **How it shows.** A host is removed, and a member gets its head. A device that has the new `cluster.toml` but has missed the revocation lets the removed host use the shared cache. With an old file, it likewise admits a later holder.
- **Cause.** The device went by the floor of key generations alone, and admitted anything up to the listed holder.
- **Fix.** The holder is that of the floor or of the key with which the host attached, whichever is later. It must be the listed one.
- **Test.** `CacheArea.AdmitsOnlyTheListedHolderOfAHeadThoughItHasMissedTheRevocations`.
