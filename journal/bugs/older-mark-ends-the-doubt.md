# One paused agent vouched for a restored device

- **Found by** a model that tested the fixes to the daemons.
- **How it showed.** An agent had been paused since the snapshot, and woke first after the restore. `tenure ban` exited with 0, and was lost.
- **Cause.** Any agent's mark from before the start ended the doubt, though an old one says nothing of what came after the copy.
- **Fix.** It takes the marks of most of the agents that were beating when the memory ends. Demanding a mark from the memory's last 0.5 s was tried first, but this agent had one. Demanding all would let one dead host keep the doubt.
- **Cost.** After a restart workers wait for most agents, not for the first, and for 1 s if half are gone.
- **Test.** `Copies.TheDoubtEndsOnceMostOfTheAgentsThatWereBeatingHaveShownAMark`, and `AnAgentThatHadLongStoppedBeatingEndsNoDoubt`.
- **What is left.** [Most agents stopping just as the copy is made](../every-worker-is-a-witness.md#what-no-witness-can-tell).
