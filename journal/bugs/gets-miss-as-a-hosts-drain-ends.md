# A get missed as its holder's drain ended

- **Found by** the ledger test, which a model wrote.
- **How it showed.** One get missed in one run of the ledger test, though the value was never lost.
- **Cause.** That run was not traced. By reading there were three ways. The holder released its last blocks while a letter still read them. A value left a drained host between the looks of that host's own get. Or an heir that was drained too passed it on between two asks.
- **Fix.** The holder waits for such gets, for 10 s at most. A host that passes values on repeats a call that misses. An asker goes on for as long as it hears of new holders.
- **Test.** `test_a_get_that_is_under_way_outlasts_its_holders_drain` forces the first. Only chance reaches the others, in `test_drain_ledger.py`.
