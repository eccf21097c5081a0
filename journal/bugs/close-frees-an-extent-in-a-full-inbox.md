# A close freed an extent that was put back in a full inbox

- **Found by** the model that mended hand-overs, by reading.
- **How it showed.** The put-back waited for a record until `close` timed out, and the blocks were swept.
- **Cause.** An extent could not reuse its own record, since its id would be in none for a moment.
- **Fix.** It reuses it. An add with an id backs off while a worker of that host has a record with no terms. Reading the old terms meanwhile was tried first, but the device clears them with the record.
- **Cost.** Such an add can wait for a host's gives to itself.
- **Test.** `PutBack.AnExtentThatFindsTheInboxFullOutlivesAClose`, and `no_second_extent` in `test_hand_over_ends.py`.
