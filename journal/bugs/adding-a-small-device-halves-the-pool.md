# Adding a small device halved the pool

**Found** by a model that followed the runbook on 0.5.0. `device add --size 2GiB` took the total from 94 GiB to 49.

**Cause.** Default budgets were equal parts of the machine's memory, whatever the devices' sizes.

**Fix.** A device leaves a neighbour only what that can use. It costs nothing.

**Test.** `DefaultBudget.LeavesASmallNeighbourOnlyWhatThatCanUse`.
