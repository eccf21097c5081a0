# Claims are refused while a restarted device waits for marks

- **Found by** a model that followed the other models' leads. **It breaks no promise, and is left as it is.**
- **How it shows.** A device restarts together with most hosts. For 1 s, claims wait if it is the only device, and go to another that has room. If the others are full, claims are refused as `full` from 0.5 s to 1 s.
- **Cause.** Rebooted agents have no mark, so the device keeps workers waiting for its whole second. A device that is silent for 500 ms counts as full, as [the grounds for a refusal](../../docs/contributors/room.md#when-a-claim-may-be-refused) say.
- **Why it stays.** The wait is what lets a slow agent show that the device was restored. A claim with `wait` is not refused.
