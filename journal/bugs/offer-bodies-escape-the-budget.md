# Offers' bodies escaped the memory budget

- **Found by** a model that tested the device.
- **How it showed.** A client on the wire stored 301 MiB in the inboxes of heads that no host has. It stayed after that host's fence.
- **Cause.** The guard allowed an offer to begin in any inbox, and nobody clears the inbox of a head that never attached.
- **Fix.** An offer may begin only for a live head, whose agent and the managers clear it up.
- **Cost.** None.
- **Test.** `Inboxes.TakeNoRecordForAHeadThatIsNotAttached`.
- **What is left.** Bodies in live heads' inboxes, up to 256 MiB for each, still count against no budget.
