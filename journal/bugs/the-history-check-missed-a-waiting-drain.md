# The history check missed a drain on a device that was waiting

**Found by** a long history of upkeep, seed 91. `totals-add-up` failed for two statuses.

**Cause.** The check was at fault. A draining device was killed, and showed as `waiting` until the managers had confirmed its policy. The pool's total rightly left out its free blocks, but the check knew a drain only by the state `draining`.

**Fix.** While an operator's drain may stand, a waiting device's free blocks may be left out too. The kept history passes.
