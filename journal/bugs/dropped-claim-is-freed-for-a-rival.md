# A dropped claim was freed for a rival, though a claim followed at once

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** With no manager, a worker that dropped a claim and claimed as many lost the blocks to a hungry host every time. The long history's failures of `drops-make-room` fit this.
- **Cause.** It renewed only within 250 ms of a refusal. And the timer for held blocks sent all of them, however young.
- **Fix.** On a device with under 1/128 free, a claim renews what was dropped there, and the timer lets young blocks wait for its next ring.
- **Cost.** On such a device a drop may take 10 ms to be freed, not 5.
- **Test.** `src/client/worker/middle/renewal_test.cc`, `DropInAFullPool`.
