# A raw load on a device that had just been added was called a bad argument

- **Found by** a model, by reading.
- **How it showed.** A worker that had yet to read its agent's news of a device got `ValueError` for a sibling's block there.
- **Cause.** It judged the address by its own list of devices. Permits already waited for the next grant.
- **Fix.** A load waits for that too, for up to 1 s. A store need not, since it reaches only the worker's own claims.
- **Cost.** A load past the pool's end fails that much later. It is still a `ValueError`, but an asynchronous one is `Unavailable`, since a callback cannot be told of a bad argument.
- **Tests.** `ALoadWaitsToHearOfADeviceThatWasAdded`, and `test_a_load_past_the_pools_end_is_a_bad_argument`.
