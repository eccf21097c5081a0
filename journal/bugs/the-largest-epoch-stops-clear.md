# After one wrong CAS, clear returned True and cleared nothing

- **Found by** a model that tested the device of 0.5.0 with a client of its own.
- **Cause.** A member could raise an epoch to 2^64 − 1. The next one wrapped, and every device already had more.
- **Fix.** Devices refuse an epoch above 3 × 2^62, and a clear whose epoch wraps returns False.
- **Still open.** A member that aims at the limit itself makes that namespace's clears return False. Members trust each other.
- **Test.** `Letters.AHintNamesItsWriterAnEpochNeverFallsAndBothOutliveTheServer`.
