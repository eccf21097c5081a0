# A cloned worker's take gives the same block as its original's

- **Found by** a model that tested the device.
- **How it showed.** A running worker was copied with its memory. Both copies' next `take` named the same block. With the library of 0.2.0, both also kept a claim and read each other's bytes.
- **Cause.** A take sends no request, and the two copies have the same memory.
- **Fix.** **None can exist.** Until one of the copies hears from outside, they are the same program in the same state, so whatever one returns the other does. Only one of them can ever read or write the block, and both are fenced when the second connects. A released library cannot be changed, and a device cannot tell its twins' requests from its own repeats.
- **The argument, checked again.** Only something from outside the copied memory could tell them apart. A request for each take is a plain claim, and would still leave both with the claims from before the copy. The clock bounds the fault to the rest of a lease of 1 s, and not at all if the hypervisor restores the clock too. Linux shows a virtual machine's new generation to programs only by a later event.
- **Cost.** None.
- **Test.** `tests/device/test_open_copies.py`, expected to fail.
