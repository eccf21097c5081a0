# A paused delete missed a value that a drain had moved

- **Found by** a model that tested 0.5.0.
- **How it showed.** The delete returned False, and the value went on hitting.
- **Cause.** It had passed the heir before the value came, and reached the holder after the 2 s for which that says "in transit".
- **Fix.** A round of erasures counts only if it took under those 2 s, and it ends on its own host again. A slower one is repeated, and after three the delete returns `None`. Erasing twice on its own host alone would have left a move between two others.
- **Test.** `test_a_delete_that_a_whole_drain_overtakes_still_erases`.
