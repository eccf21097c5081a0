# An inherited value replaced a later set

- **Who.** Found by a model that read the code, and then ran it.
- **How it showed.** A host set a key, left, stayed, and set it again. When its heir left in turn, the host got its first value back.
- **Cause.** An adopted value was simply the newest entry of its key, and so erased the older entries, even a set under way.
- **Fix.** `Store::is_outdated`: an heirloom yields to a set under way, and to a different value unless it was certainly set later. Its date errs on the early side, so doubt favours the host's own.
- **Tests.** `Adoption.KeepsTheValueThatWasSetLater`, `Adoption.LeavesASetThatIsUnderWayAlone` and `test_an_inherited_value_does_not_replace_a_later_set`.
- **Cost.** One more walk of a bucket for each value. Dates have steps of 25 ms, so an heir can keep its own value over one that the giver set a moment later, which a tester showed at 10 ms. If the set under way then fails, the key has no value.
