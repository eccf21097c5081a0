# A share keeps the last blocks from a worker just after its rivals have stopped

**It is open.** It is a refusal, and loses nothing.

- **Found by** a model that listed the promises, as a disagreement of two pages, and by the long history at the brim with seed 63, which failed for it twice.
- **How it shows.** A rival had claimed for over 4 s with no pause, and then stopped. For 0.4 s a worker at its share of 16 blocks was still refused, with 3 blocks free. That breaks `last-blocks-granted`.
- **Cause.** Steady demand makes shares bind, and the worker hears that it has ended only through a record, a manager's round and its own next look. It may borrow meanwhile, but not from the margin.
- **Why it stays.** Promise 12 needs the margin. A rival that pauses for a moment looks like one that has stopped, and a worker that gives nothing back [keeps what it takes then](room-for-a-sibling-is-lent-away.md).
- **Tried.** With no margin while nobody is owed room or held back, the test below passes, and so do 600 simulated full pools. It was left out, since by reading it mends only that test: the history's pool was too small for any margin but the one for a worker that is owed room, and that one stays.
- **Test,** expected to fail: `ExpectedToFailAWorkerAtItsShareGetsTheLastBlocksOnceNoRivalIsAtWork` in `src/client/worker/back/figures_test.cc`.

The pages' other disagreements about shares are settled.

| They said | Now |
|---|---|
| Nine tenths of a share within 3 s, or less than that and after 10 s | Both hold, the history check judges both, and [one page](../../docs/contributors/room.md#what-is-promised) has both |
| A host below its share is not asked to make room for those above theirs, yet any listener may be asked to move blocks | Blocks are moved only for a claim that fits its own share |
| `full` only under 0.3% free, or under 1/128 on a slow link | [The 1/128 is gone](full-on-an-old-count.md) |
