# A short stall evicted long after it had ended

- **Found by** a model that tested workers under faults.
- **How it showed.** The only device with room stalled for 20 ms. For 250 ms more every insert ended a victim, some 300 in all.
- **Cause.** The full device's refusal capped the worker's growth, though the late one had refused nothing. By reading, a large insert would also end hundreds of claims to save a wait of milliseconds.
- **Fix.** The cap ends when a device that was not asked becomes prompt. An insert that needs over 16 blocks of victims waits up to 500 ms for a late device that had room.
- **Cost.** That wait. Small inserts still replace one victim each during the stall.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `RoomOnALateDevice.*`.
