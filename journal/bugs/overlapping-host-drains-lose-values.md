# An heir that was drained too lost its own values

- **Found by** a model that tested 0.5.0.
- **How it showed.** A host that was drained while it inherited lost up to all of its own values, though a third had room.
- **Cause.** Its claims were refused before its keeper heard of the drain, so it evicted for each inherited value. Evicting only older values would not have helped, since its own were older.
- **Fix.** No heir evicts while another has free room, and one that knows of its drain declines at once. See [the design](../passing-values-on.md).
- **Test.** `test_an_heir_that_has_yet_to_hear_of_its_own_drain_evicts_nothing`.
