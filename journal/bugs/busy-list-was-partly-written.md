# A list of buffers was partly written, and reported as busy

- **Found by** a model that tested the pool.
- **How it showed.** An item of Python's `write_many` that was a list of eight pages had the reason `busy`, which promises that nothing was sent. Most of its pages had landed.
- **Cause.** The binding made an access of each buffer, and gave the item the first of their errors. A refusal for `memory` could hide a later timeout in the same way.
- **Fix.** An item is one access. C++'s `Write` and `Read` have `parts` for that.
- **Not chosen.** Turning such a `busy` into a plain failure would have been true, but an overloaded device would still move most of many items and finish none.
- **Test.** `tests/python/test_write_many.py`, `test_a_list_that_is_refused_as_busy_has_sent_none_of_its_buffers`.
