# A worker whose slot was fenced could take another host's block

- **Found by** a model that read the fix of [takes after a reclaim](take-gives-anothers-block-after-reclaim.md), and shown by the one that mended the library.
- **How it showed.** A worker's file was removed from the run folder, and its agent restarted. The agent fenced and swept the slot at once. Another host had the reserve's blocks 40 ms into the worker's lease of 1 s.
- **Cause.** Only the fence of an incarnation waited for the lease. A slot was taken to be fenced only when its worker had ended.
- **Fix.** An agent that has no file for a slot's worker says in the fence that the worker may live. The device then keeps that slot's words from every sweeper until the lease ends. A wait in the agent would not do, since any host's agent sweeps all fenced slots.
- **Cost.** Up to 1.1 s for those slots, and a second command, which is all that a device of 0.3.0 heeds. A worker that is seen to end is swept as soon as before.
- **What it does not cover.** A program that closes the library's descriptor of that file looks just like one that has ended, whose blocks are promised back within 1 s. Each access through a take that it then makes is `Fenced`.
- **Tests.** `Lease.OutlastsASlotsFenceOnlyIfItsWorkerMayLive`, and `cannot_find` in `test_reserves.py`.
