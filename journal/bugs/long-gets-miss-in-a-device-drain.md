# Long gets missed while a device was drained

- **Found by** a model that tested 0.5.0.
- **How it showed.** A quarter of another host's gets of 200 MiB missed, and a tenth of private ones.
- **Cause.** A moved block's old place was released at once, which cut its letters short. A local get spent one of its eight attempts on each move.
- **Fix.** The old place stays while a letter reads it, for 10 s at most. Moves cost a get no attempt.
- **Test.** `test_a_get_that_is_under_way_outlasts_the_move_of_its_value` and `test_a_get_outlasts_any_number_of_moves`.
