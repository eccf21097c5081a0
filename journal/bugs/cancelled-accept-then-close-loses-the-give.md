# A cancelled accept and a close destroyed a hand-over

- **Found by** a model that followed other models' leads.
- **How it showed.** An asyncio receiver cancelled its accept and closed its worker. A hand-over that the library had just won was freed in nearly every try.
- **Cause.** A won claim counted as the program's while its outcome still waited in a queue. Only Python put it back, some turns of the loop later, and by then the close had freed it.
- **Fix.** An accept's claim is *provisional* until the code that asked for it has it. A drop or a close puts a provisional claim back. The library keeps it just before a blocking call returns or a callback runs, and `tenure.aio` when the `await` ends.
- **Cost.** An accept takes the library's lock once more.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_a_close_puts_back_a_hand_over_that_the_program_never_got`.

Making `aio.Worker.close` wait for cancelled accepts would have missed a close of the blocking worker, an accept that was not cancelled, and C++ callbacks.
