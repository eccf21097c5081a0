# A drain passed cleared values on

- **Found by** a model, from reading.
- **How it showed.** A full heir evicted a live value for one that another host had cleared, and that nobody could name.
- **Cause.** A clear only raises the namespace's epoch, and a value's hash does not show its own.
- **Fix.** A set tells the keeper its epoch, and an heir tells the present one, which can be no earlier. A drain loads the epochs each second, and erases what is behind them before it offers more. A keeper leaves the epochs to the next in a file.
- **Cost.** 8 bytes of the keeper's memory for each value. Libraries of 0.5.0 tell no epoch, so their values are passed on as before.
- **Not chosen.** A keeper that polls the epochs needs no word from its users, but misses whatever was set between its last look and the clear.
- **Tests.** `test_an_heir_evicts_nothing_for_a_value_that_another_host_has_cleared` and `test_an_inherited_value_that_is_cleared_is_not_passed_on_again`.
