# A fenced heir brought deleted values back

- **Found by** a model that tested the cache.
- **How it showed.** An heir was paused and fenced in a drain. Keys whose deletes had returned `True` or `False` meanwhile hit again once it woke.
- **Cause.** A fenced host leaves the keepers' roll, so deletes do not ask it. It then stored what it had fetched, in the blocks of its next incarnation.
- **Fix.** An heir stores only in the eras that it had before it fetched. Otherwise the value fails, and is fetched again if its holder still has it.
- **Test.** `test_a_deleted_value_does_not_come_back_from_a_fenced_heir`. With one value it passed without the fix, so it has 64.
