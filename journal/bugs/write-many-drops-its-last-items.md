# `write_many` reported success and left out its last items

**Found by** a model that tested the clients.

**How it showed.** Of 70,000 items, one had an empty list of buffers. The call returned 65,537 results, all `None`, and never wrote the rest.

**Cause.** The binding stopped reading after 65,537 items, and left it to the library to refuse them. But the library counts buffers, and there were only 65,536.

**Fix.** The binding raises the `ValueError` itself. `claim_many` stops reading in the same way, but there each item is one claim. It costs nothing.

**Test.** `test_too_many_items_are_refused_even_if_some_have_no_buffer`.
