# An heir evicted the copies that it had vouched for

- **Found by** a model that tested 0.5.0.
- **How it showed.** 100 of a drained host's 200 newest values were lost, while the heir kept 412 older ones.
- **Cause.** The heir counted a value of which it had a cold copy as taken, and then evicted the copy for the rest of the batch.
- **Fix.** It first raises the copy's last use to the offered one. Its receipt goes by what the index holds at the end. See [the design](../passing-values-on.md).
- **Test.** `test_an_heir_keeps_the_cold_copies_that_it_has_vouched_for`.
