# A slow get cost hot values after 0.1 s, not 0.2 s

- **Found by** `test_values_that_are_read_as_they_move_hit_and_stay`, in 3 runs of 60 on crowded cores.
- **Cause.** A get keeps the old place of a value that has moved. A keeper that owed blocks waited half of its 0.2 s for that, to leave the rest for moving other values. But straight after a move it makes no other, so it evicted whole blocks then.
- **Fix.** In that case it waits for all of the 0.2 s. Its log now says when blocks go whole, and after how long, which is how this was traced.
- **Test.** The same one, which allows losses only where the log has 200 ms or more. With threads held up, 50 of 51 such lines had that, and before the fix none of 5.
- **Left.** The other line had 2 ms. It followed a late payment, so probably the move that had been too late ended just after the next request, and freed nothing.
