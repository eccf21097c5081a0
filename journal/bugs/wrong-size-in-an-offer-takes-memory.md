# A wrong size in an offer took the heir's memory

- **Found by** a model that tested 0.5.0.
- **How it showed.** One letter that offered 4 GiB made the keeper that large.
- **Cause.** The heir zeroed a buffer of each offered size before it asked for the bytes.
- **Fix.** Buffers stay untouched until bytes arrive, none exceeds the pool, and an offer that goes on past 64 MiB is ignored.
- **Test.** `test_a_wrong_size_in_an_offer_takes_no_memory`.
