# An accept failed on an offer that a fence had destroyed

- **Found by** a model that tested the core.
- **How it showed.** After a fence, `accept(blocks=2)` was refused for an earlier hand-over of 8 blocks, and missed the real one.
- **Cause.** Records for an earlier incarnation were matched like any other. Its release requests kept their places too.
- **Fix.** A worker looks only at offers to its own incarnation, and a request to a fenced one makes way.
- **Cost.** None.
- **Test.** `tests/extents/test_release_requests.py`: `not_held_against_its_next_incarnation`.
- **A wrong guess.** That test first made 27 requests, as the manual allowed. Only 26 fit, in 0.3.0 too, since the area's end has other uses. The manual now says 26.
