# A shutdown beside a silent keeper lost every value

- **Found by** a model that shut down four full hosts in turn, before any release had it.
- **Cause.** No heir evicted while some keeper that might have room was silent. That wait was as long as the shutdown's deadline.
- **Fix.** Under the mark, heirs evict after 2 s.
- **Also found there.** An empty private value, which lies in no block, kept `cache leave` waiting. A get missed if its holder ended between the hints and the ask.
- **Tests.** `test_a_host_with_a_deadline_lets_heirs_evict_beside_a_keeper_that_is_silent`, `test_an_empty_private_value_does_not_hold_up_a_host`, `test_a_get_that_has_read_its_hints_outlasts_their_host`.
