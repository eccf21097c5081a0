# A second device's drain never ended

- **Found by** a model that tested the cache.
- **How it showed.** A device was drained while a cache moved blocks to it. A few stayed there for good, and the command advised `remove --force`.
- **Cause.** A worker is told of each claim once. The request named copies that were still being written, and the keeper looked only at its store's blocks.
- **Fix.** A copy that was asked for is dropped, and made again elsewhere. Blocks that the keeper has claimed ahead are released too.
- **Cost.** Up to 16 blocks are copied twice.
- **Test.** `test_a_block_that_is_on_its_way_to_a_device_leaves_it_with_that_ones_drain`.
