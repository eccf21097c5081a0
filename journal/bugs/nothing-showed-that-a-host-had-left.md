# Nothing showed that a host had left the cache

- **Who.** Found by a model that checked the manual.
- **How it showed.** After `cache leave`, `health` and `status` were clean while every set failed. Sets also failed for a moment after `cache stay`.
- **Cause.** Only the keeper knew of the mark, and looked four times a second.
- **Fix.** The agent reports the mark as its problem. A keeper that has one looks at it before each set.
- **Tests.** `test_health_and_status_show_a_host_that_has_left` and `test_a_set_succeeds_as_soon_as_the_host_stays`.
- **Cost.** `health` fails for such a host during its shutdown, a little before it would for the fence.
