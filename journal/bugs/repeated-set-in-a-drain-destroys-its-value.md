# A repeated set on a drained host destroyed its value

- **Found by** a model that tested 0.5.0.
- **How it showed.** A server stored its pages again during its host's drain, and 26 to 39 of 600 were lost.
- **Cause.** Sets fail on a drained host, and a failed set erases the key's earlier value.
- **Fix.** A failed shared set leaves an earlier value of the same size and digest. It hashes its bytes for that. Any other earlier value is still erased.
- **Test.** `test_a_set_that_fails_in_a_drain_leaves_the_value_that_it_repeats`.
