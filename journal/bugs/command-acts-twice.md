# A command that had been overridden came back, and lifted a confirmed ban

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** An `unban` that waited for a device acted again after a later `ban` had exited with 0. So did a `quota`.
- **Cause.** A command reserved another counter whenever it saw a higher word. A ban, a drain and a removal could also act twice with one counter: at once, and again when they had it. And the end of a drain wrote back the quota that it had read, over one that had completed meanwhile.
- **Fix.** [A command has one word](../commands-act-once.md), and ends as replaced when another value outranks it.
- **Cost.** Of two opposed commands that overlap, one may exit with 1. Both used to exit with 0.
- **Tests.** `ActingOnce.AWaiting*`, `TheEndOfADrainUndoesNoCompleteQuota` and `ABanThatIsHeldUpAtAnyStepUndoesNoLaterUnban`.
