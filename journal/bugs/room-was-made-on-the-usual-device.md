# Room was made on the usual device, though another lacked one block

- **Found by** a model, in a failing test of drains.
- **How it showed.** A cache lost as many blocks as the waiting claim had.
- **Cause.** The worker's record named its usual device, and the managers took the first from there that could hold the claim.
- **Fix.** The record names the device that had most free blocks at the refusal. The worker chooses, so managers agree, the choice stays, and a stalled place still moves on.
- **Test.** `GivenFigures.AWaitingClaimAsksForRoomOnTheDeviceThatLacksLeast`.
- **Cost.** None. Claims of up to 16 blocks are not placed, and can still cost their size.
