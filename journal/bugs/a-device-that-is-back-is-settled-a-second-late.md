# A device that came back from a pause got the orders that it had missed a second late

- **Found by** CI: the short history with seed 17, under the thread sanitizer, broke `holder-keeps`. It repeated in 1 of 7 runs on a busy machine.
- **How it showed.** `tenure fence` timed out on a paused device and left the rest to the managers. The device came back and granted the host new claims, and the fence took those 1.7 s later. The check allows 1.35 s. A ban or a revocation was as late.
- **Cause.** A manager gives a stalled device 2 ms in each settling of the policy, until its reader has heard from it. The poll that saw the device return asked for one settling. That began before the reader's own link had an answer, and so passed the device over. The next came by the clock, 1 s later. If the polls' link had never broken, nothing asked at all.
- **Fix.** While the last settling has missed a device, each poll that the device answers asks for another.
- **Guessed wrong.** The report named only the broken promises, so I first read the agent's beats and the detection of twins, and looked for a second fence.
- **Numbers.** From the device's return to the fence, under the history's load: 0.07 to 1.0 s before and 0.04 to 0.18 s after (7 pauses each). Under the sanitizer, 0.69 to 1.51 s before and 0.28 to 0.68 s after (6 each).
- **Cost.** Beside a device that answers polls but no reading, a manager settles ten times a second, not once.
- **Test.** `LaggingDevice.ThatWasPausedGetsTheFenceThatItMissedAtOnce` fails at 10 of its 12 pauses without the fix. A first version dropped the traffic instead of pausing, and passed, since both links then came back together. The history's check is unchanged.
