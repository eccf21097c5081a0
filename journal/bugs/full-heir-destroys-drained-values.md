# A full heir destroyed a drained host's values

- **Found by** a model that tested 0.5.0.
- **How it showed.** With one member full and another empty, 1,279 of 2,000 values were lost, and the log said that all were taken.
- **Cause.** An heir reserved as any set does, and then backdated the value. So each evicted the one before, and a full heir never declined.
- **Fix.** An offer says whether the heir may evict. It may only once no member has free room, and then only older values. Such a drain takes 5 s longer, in which other members may turn up. See [the design](../passing-values-on.md).
- **Test.** `test_a_full_heir_evicts_nothing_while_another_has_room`, and `will_test.cc`.
