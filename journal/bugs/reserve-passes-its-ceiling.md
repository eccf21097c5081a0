# A reserve held more than it was opened with

- **Found by** the long history at the brim, run by a model that was mending quotas.
- **How it showed.** While links were being reset, a reserve of 24 blocks showed 40.
- **Cause.** Blocks on a late device did not count, so the reserve refilled on another. When the first answered again, both counted.
- **Fix.** A refill that takes the whole stock past the ceiling lets the late device's blocks go.
- **Cost.** Those blocks must be renewed or claimed again.
- **Test.** `src/client/worker/middle/refill_test.cc`, `NeverHoldsMoreThanItWasOpenedWithThoughADeviceIsLate`.
