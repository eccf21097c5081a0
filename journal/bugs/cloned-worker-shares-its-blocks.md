# A cloned worker's take gives the same block as its original's

- **Found by** a model that tested the device.
- **How it showed.** A running worker was copied with its memory. Both copies' next `take` named the same block. With the library of 0.2.0, both also kept a claim and read each other's bytes.
- **Cause.** A take sends no request, and the two copies have the same memory.
- **Fix.** Whatever belongs to one process keeps a number, and compares it with one in a page that the kernel wipes in every child (`MADV_WIPEONFORK`). A child of `_Fork` or `clone` is then as inert as one of `fork`. It replaces two counters of forks and the calls of `getpid`, which a child in a new PID namespace could pass.
- **A wrong guess:** that no fix could exist, since both copies are the same program in the same state. That holds for a copied machine, whose kernel is copied too. Linux shows a virtual machine's new generation to programs only by a later event.
- **Cost.** A take loads one word, as it did.
- **Test.** `test_a_cloned_process_takes_nothing_from_its_originals_reserve`, and `owning_process_test.cc`.
