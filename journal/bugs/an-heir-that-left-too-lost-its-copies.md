# An heir that began to leave lost the values that it was copying

- **Who.** Found by a model that read the code, and then by one that tested it.
- **How it showed.** 512 of 3,000 values went "without room" in a pool that was 96% free.
- **Cause.** The heir reserved gaps in blocks that its own parcel was giving away.
- **Fix.** It reserves nothing once it leaves. The giver still has the values, and turns to another.
- **Tests.** `test_an_heir_that_has_begun_to_leave_copies_nothing`.
- **Cost.** Nothing.
