# A returning manager undid a complete move and a ban

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** One of three managers missed a move and a ban. The old machine rebooted, and the manager came back with the old address. The new server turned `unnamed` and lost its claims, and the banned host claimed.
- **Cause.** Former servers had a writer of their own, which brought names and bans but never `founded`. The returning manager took those words for an earlier founding's, and raised its old values above them.
- **Fix.** The second writer is gone. A former server gets the whole policy by the same steps as any device, `founded` first.
- **Not chosen, or guessed wrong.** Writing nothing to new memory would leave a move unable to stop an old server that has just rebooted. Forbidding a manager to raise values before it has caught up would deadlock a cold start on memory of an earlier founding, since managers talk only through that memory. A founding in each stamp does not fit in a word.
- **Cost.** None. A former server that still serves has its allotments set to 0 when a quota falls.
- **Tests.** `FormerMemory.ThatIsNewLetsNoReturningManagerUndoAMoveOrABan`. `FormerMemory.AndOldFilesUndoNothingUnderRandomFaults` fails on the old code in its 15th move.
