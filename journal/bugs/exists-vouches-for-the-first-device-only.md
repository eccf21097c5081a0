# Another host's `exists` vouched only for a value's first device

- **Found by** a model that read the code. It was reproduced in a unit test, not on real processes.
- **How it shows.** A value lies on two devices, and its holder has lost the second without knowing it yet. Another host's `exists` and `touch` say True, and its get misses.
- **Cause.** An answer is true because the device that holds the value passes it on only while the holder's era lasts. It went through the first such device alone.
- **Fix.** It goes through each, and names them all in a field that was 0. The asker waits for all. Programs of 0.5.0 take the first, and their keepers name none, so both mix with new ones.
- **A wrong step.** The first form sent an erasure's answer through no device at all. A test on real processes showed it.
- **Cost.** A lookup of a value on several devices takes a letter through each. One that is not passed on costs the asker a tenth of its timeout, as in a get.
- **Test.** `Lending.AValueIsFoundOnlyIfEachOfItsDevicesPassesTheAnswerOn`.
