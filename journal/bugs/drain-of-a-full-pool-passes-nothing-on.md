# The drain of a host that had filled the pool passed nothing on

- **Found by** a model that tested 0.5.0.
- **How it showed.** 0 of 2,048 values stayed, and the pool was left empty.
- **Cause.** The heir needed the very blocks that the holder kept until the end.
- **Fix.** Heirs say when the pool is full. The holder then drops its private values, or else its coldest few blocks, and offers the rest block by block. Over 2,000 of 2,048 values stay. See [the design](../passing-values-on.md).
- **Test.** `test_a_host_that_has_filled_the_pool_makes_way_for_its_values`.
