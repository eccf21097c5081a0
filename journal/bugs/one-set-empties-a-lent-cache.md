# One set emptied a cache that another host was reading

Found by the independent check, with no fault. A full cache had 64 values, another host got them in one batch, and one set meanwhile left none.

**Cause.** A lent victim's room is free only once the device has ended its letter. The store saw no room, and evicted the next, until it met a value that was not lent. The test of lending had a single value, so it could not show that.

**Fix.** A set waits while the victims that have been called back would make its room. It waits 500 ms at most before it evicts another, and not at all for a silent device.
