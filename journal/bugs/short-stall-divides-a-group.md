# A short stall divided a group

- **Found by** a model that tested 0.5.0.
- **How it showed.** A device that was 20 ms late left a prompt on two devices, in 8 groups of 13. Two tests had been loosened for it.
- **Cause.** A claim only favours its home, and passes over a device that is late, or whose last look was slow.
- **Fix.** A claim that lands elsewhere waits for its home to answer, and is made once more. A set waits a quarter of its timeout for that, and 0.5 s at most; a move waits 1 s. That alone still divided half of the groups, since the slow look counted as congestion for a second. The favourite now ignores that.
- **Test.** `test_a_short_stall_divides_no_group`, and the restored tests in `test_cache_placement.py`.
