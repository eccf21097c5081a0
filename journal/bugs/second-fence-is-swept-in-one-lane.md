# A large fence just after a small one was swept in one lane

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** On 8 TiB with round trips of 40 ms, 3.9 million blocks took 11.9 s to be free, against 5.7 s in the other order. `ce9eb04` takes 10.9 s.
- **Cause.** A pass kept lanes only for the heads that it began with, but its list has everyone's words.
- **Fix.** A pass that has freed 65,536 words more than its heads had reads the heads again, and starts over with all of them. Keeping lanes while loads come back full was not chosen:
  near a pass's end each lane would get the same words.
- **Cost.** Three round trips, when that happens.
- **Tests.** `SweepTest.ALargeFenceJustAfterASmallOneGetsEveryLane`, and the long test in `test_slow_sweeps.py`.
