# A device's drain evicted the values beside a paused writer

- **Found by** a model that tested 0.5.0.
- **How it showed.** One user was paused in a set of eight small values, and all 248 other values were lost.
- **Cause.** A block that still had a writer after 5 s was evicted whole.
- **Fix.** The keeper gives the reservation up instead, and copies the block. A late store has the old permit, and cannot reach the copy. That set now fails, where it was repeated before.
- **Test.** `test_a_paused_writer_costs_no_value_in_a_drain`.
