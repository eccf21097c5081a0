# A starved device frees a fenced host's blocks late

**Open.** Found by a model that tested 0.5.0 under stress. With a 400th of a core for each thread, 600,000 blocks took over 25 s while claims were served. Two starved soaks failed so too.

**Cause,** by reading. A sweep has no priority, takes several round trips, and reads every segment in use.

**No fix has been tried.** The device could sweep at the fence, on every lane.

**Tests,** which are expected to fail: `SweepTest.ExpectedToFailOneBlockIsFreeInTenSecondsThoughEachTurnTakesThree` and `StarvedDevice.ExpectedToFailIsSweptInTenSecondsIfItsAnswersTakeThree`.
