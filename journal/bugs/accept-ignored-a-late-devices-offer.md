# An accept ignored the only offer, since its device was late

- **Found by** a model that tested slow links. The fix of [an accept beside a paused device](calls-overlook-a-device-that-is-being-rejoined.md) had caused it, and no release has it.
- **How it showed.** With a round trip of 200 ms to one device, an accept timed out beside an offer that had stood there for 4.5 s.
- **Cause.** In the second half of its time, an accept left late devices out altogether. It should only have stopped waiting for them.
- **Fix.** Their offers then rank last, and are taken if there is no other.
- **Cost.** None.
- **Test.** `OneDeviceBehind.AnAcceptTakesTheOnlyOfferThoughItsDeviceIsLate`.
