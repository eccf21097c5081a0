# A close never returned

**Seen** once, in a test on a machine with a load average of several hundred. `Worker.close()` in Python was still waiting after ten minutes.

**The evidence** was one stack. The library's thread slept with no timer set, and a close that is under way always has one. So the close had ended, and its caller's flag did not say so.

**Cause,** by reading. `Engine::close` began its call under the lock, and then passed it to `perform`, which posts a call for the turning thread to begin.
If that thread had ended the call meanwhile, it still put the flag among those of the waiting callers. Its next nudge then overwrote "done". 0.4.0 has the same code.

**Fix.** A close only waits for its call.

**Wrong guess:** that the new wait in `Poller` had lost a wake-up. The caller wakes the loop for any timer that it would sleep past, every 0.1 s.

**No test.** 800 closes by a thread of low priority, on one busy core, did not meet the race in the old code. So the fix is not confirmed.

**Since then the mistake does not compile.** A model that reviewed the fix found no way to force the race from outside, and one more call that began before `perform`: the join. No other thread exists then, so it did no harm.
Only a `BlockingCall`, which the loop itself begins, can now be posted. A close and a join are plain `Call`s, which can only be waited for.
