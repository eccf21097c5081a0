# `log --since` exited with 0 though the ring overtook it

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** Read slowly, it printed a third of the records.
- **Cause.** An overrun was noted, and not counted.
- **Fix.** With `--since` it counts as [a lost stretch](since-exits-0-past-the-start-of-the-log.md) does.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_since_fails_if_the_ring_overtakes_the_reader`.
