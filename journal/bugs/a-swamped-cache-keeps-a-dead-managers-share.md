# A swamped cache kept to a dead manager's share for 30 s

- **Found by** a model, from reading [the fix that caused it](an-overload-shrinks-full-caches.md).
- **How it showed.** On the simulated clock, a cache whose inserts piled up went on evicting at its last share, with 98% of the device free and no manager.
- **Cause.** Figures lapse in an overload too, so a backlog prolonged the last ones. It could not tell a late manager from none.
- **Fix.** While it misses its figures, a worker's look also loads the date that managers put on the board. A backlog prolongs the share only until 5 s after that. The date takes a manager one store, where figures take a round over all devices.
- **Cost.** 8 more bytes in those looks. A manager that stands still for 5 s, or is that far behind with a sweep, counts as none.
- **Test.** `Backlog.GrowsAgainWithinSecondsOfTheLastManagersEnd`. Its fixture now dates the board, since the test of the 30 s had no manager at all.
