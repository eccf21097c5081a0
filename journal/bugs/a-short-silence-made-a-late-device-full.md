# A short silence made a late device full

**Seen** as `fitting-claim-granted`, in the short history of seed 13 under ThreadSanitizer, at `124d61e3`. A run of 205 blocks was refused as `full`, where the two devices had
132 and 134 free and `fragmented` was due. The call took 250 ms, and the proxy stalled for 176 ms of those.

**The first guess** was that `DeviceChoice::is_spread` adds up only the devices that answer at that moment, so that one which refuses and then stalls is left out. A unit test confirmed it.
It now also counts a device that has answered a look since the order began. Counting every live device would be wrong for one that is dead.

**A second cause** gives the same record, and is worse, since it refuses claims that fit. A device's silence is no ground for a refusal until it has lasted 500 ms. But `Claimer::waits_for_a_device`
counted those from when the device became *late*, and one that keeps stalling stays late. After that, 50 ms of silence were enough. With one device full and the other
answering in 300 ms, four of five claims of one block were refused. The order now also waits while the present silence is shorter than 500 ms. The tapes cannot tell which of the two causes it was.

A worker above its share does not get that wait. It would be waiting for the device to be prompt, which a steadily slow one never is. Nor does a claim with `evict`, which has victims elsewhere.

**The check** had a gap too. On starved cores, two calls of over a second met stalls of over 500 ms, after which a silent device rightly counts as full. It now allows for that, if the refusal is true of the other devices.
It still fails the first history.

Tests: `Devices.OneThatRefusesAndThenStallsStillCountsForTheReason` and `Devices.AClaimWaitsOutAShortStallOfOneThatHasLongBeenLate`.
