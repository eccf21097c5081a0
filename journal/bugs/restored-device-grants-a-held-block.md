# A restored device granted a held block again

- **Found by** a model that tested the device.
- **How it showed.** A device's memory and log were put back, and the agents restarted. Another host got all 8 blocks of a claim, whose read gave `NotOwner`.
- **Cause.** The only witness of the lost past was a mark in the agents' memory.
- **Fix.** [Every worker is a witness](../every-worker-is-a-witness.md): the holder gets `Fenced`, as after a wipe.
- **Cost.** One store for each request on the device, and one reconnection of each worker that had changed anything when its link breaks.
- **Test.** `tests/device/test_restores.py`, the three tests of the lost past; `LostAnswers` in `copies_test.cc`; `lost_past_test.cc`; `model/witness.pml`.
