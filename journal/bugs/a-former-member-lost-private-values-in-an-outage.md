# A former member lost private values in a device's outage

**Found** by a tester, before any release had it. A host was unshared, one of two devices was paused, and another host deleted an unrelated key. All of the former member's private gets then missed for 34 s, and 68 of its 90 values were gone for good.

**Cause.** A failed delete tells the devices, which tell former members, and their keepers hand over to a new worker to get off the rolls. This delete had failed only because of the outage. A hand-over waits for a silent device, and then drops its blocks.

**Fix.** The keeper begins only once every device has told it, each at its latest dial. Asking the deleter to judge would not do, since it may reach a device that the keeper does not.
A device that falls silent in the 2 s between two dials still costs what it costs any restart of a keeper.
