# A waiting insert never evicted again

- **Found by** a model that tested the library's calls.
- **How it showed.** A claim with `wait` and `evict` could not fit at first. Another host then released enough that evicting would do, but the claim evicted nothing, and was refused at its timeout.
- **Cause.** A claim that was hopeless at first became a plain wait for all of its time, which only free blocks can end.
- **Fix.** It waits for 0.3 s, and then for twice as long each time up to 2.4 s, and reckons anew in between. Only its last refusal is counted.
- **Cost.** One survey of the devices each time, and for a run a reading of their tables.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `ThatWaitsEvictsOnceThatWouldMakeRoomAndCountsAsNoRefusal`, and `tests/room/test_evicting.py`.
