# A worker got the name of one that gave up

**Seen** twice as `no-leak`, in the short history of seed 13 under ThreadSanitizer on very busy cores. Every block was accounted for, but the status listed some under the wrong worker of their host.
Both times, that host had rebooted, and its workers' first `connect` had timed out.

**Cause.** The agent stored a slot's label only together with `OpenSlot`. If the worker left before the agent had read that the slot was open, the slot still looked clean, and the next worker to join was seated in the same epoch.
That is safe, since the first never got a credential. But the epoch needed no opening, so it kept the first worker's name on that device, in the status and in the log.

**Mended** in `Slots::reconcile`: the agent notes whose label the device has acknowledged for each slot, and stores it for any other seated worker. After a restart it stores each label once more.
The other way was to fence that epoch and open the next. That delays a join that is already slow, and misses a label that was lost with its link.

Test: `AgentTest.ASlotHasItsWorkersNameThoughAnotherGaveUpWhileItOpened`.
