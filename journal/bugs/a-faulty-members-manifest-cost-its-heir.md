# A faulty member's manifest cost its heir its values, or its memory

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** A block that was listed twice emptied the heir's cache, private values too. A false size of 4 GiB took that much of its memory, which 0.5.1 had mended.
- **Cause.** Nothing compared the blocks' numbers, so two values shared bytes, and the keeper took its index for damaged. The copier filled its buffer with zeros before it asked.
- **Fix.** `Manifest::read` refuses repeats, and the buffer is not filled. The test of 0.5.1 had been ported to parcels before copying came back. It then garbled the manifest's length, in a parcel of blocks, and so never reached the copier. The fuzzer ignored the numbers of blocks.
- **Tests.** `Manifest.RefusesABlockThatIsListedTwice` and `test_a_false_size_of_a_value_to_copy_takes_no_memory`.
- **Cost.** Nothing. A member that also answers the get falsely can still make its heir fill a buffer, and evict older values, as a true value of that size would.
