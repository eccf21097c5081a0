# A holder read older bytes after a sibling's store had returned

**Found** by a model that tested 0.5.0's devices. A worker was paused with the answer to its store unread, and the device was restored. The worker woke and reported the store done, and the holder then read what was there before.
The same model saw that a worker's link for watching could load data while the device still awaited the agent.

**Cause.** The agent had shown the worker's [testimony](../testimony.md) before that answer was in it. And only links that show a past were kept waiting.

**Fix.** Before it reads a testimony, the agent writes there which start of the device it is for. A worker looks at that after it notes an answer. If it has changed since the link opened, the answer counts as lost, and the next greeting shows its count. Both steps are atomic exchanges, so one side always sees the other's.
Any other link of a worker is answered `replaced` for data and CASes until a restore has been ruled out.

**Rejected.** Looking whether the link has closed: a restored machine sends no reset. Confirming old answers by a round trip: no age is safe, and slow links would pay.

**Cost.** One atomic operation for each answer. A worker or agent of 0.5.0 has the old fault.

**Tests.** `test_a_store_whose_answer_arrives_after_its_loss_does_not_succeed`, and `Testifying.NoOtherLinkOfAWorkerLoadsDataBeforeIt`.
