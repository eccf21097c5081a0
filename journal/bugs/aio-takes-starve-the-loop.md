# A run of asyncio takes let no other task run

- **Found by** a model that compared the clients' documents with each other.
- **How it showed.** One page said that calls suspend at least every 2 ms, and another that a take from stock does not yield. A task that only took held its loop for as long as the refills kept up.
- **Cause.** Such a take does not pass through the code that counts the 2 ms.
- **Fix.** The first take since the loop last turned notes the time, and one that comes 2 ms later yields before it takes. No program could rely on the old behaviour, since any take may be a plain claim. `try_take` never yields. A first fix kept that time in the reserve, and a model that tested it got `TypeError` from threads that shared one. Each thread now has its own.
- **Cost.** A look at the clock in each take, and one callback in each turn of the loop that has any.
- **Test.** `tests/python/test_aio_endings.py`, `test_a_run_of_takes_from_a_reserve_lets_other_tasks_run`.
