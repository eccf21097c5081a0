# A device 30 ms away stayed late

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A worker evicted 9,538 claims beside an empty device with a steady round trip of 30 ms.
- **Cause.** `Lateness::judge` doubles a probe's wait, since a probe meets half a stall on average. So any trip over 25 ms was a stall.
- **Fix.** If doubling decides the verdict, a second probe follows at once. What both have taken is the way, and counts once. Comparing with the probe of 250 ms before failed: probes fall into step with a device that pauses regularly, and all take equally long.
- **Test.** `LateDevices.OneThatIsOnlyFarIsForgivenItsStalls`.
- **Cost.** None measured. A device that is over 50 ms away, beside near ones, still counts as late.
