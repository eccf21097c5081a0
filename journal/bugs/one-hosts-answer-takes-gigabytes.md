# One host's answer took a manager's memory, or the device's whole budget

- **Found by** a model that tested the guards, as two bugs.
- **How it showed.** 16 MiB of `[` raised a manager's peak by 1,232 MiB. And a banned host that only announced 128 MiB kept `tenure check` from hearing any host.
- **Cause.** Answers were parsed with no limit, and the device reserved what was announced.
- **Fix.** The asker refuses a length that the pool's size cannot explain, and counts depth and values before it parses. The agent's messages use the same count, where they were measured only after parsing. The device counts bytes as they arrive, drops the largest holder's when it is short, and takes none from a banned head.
- **Cost.** One more pass over each answer. The worst answer still takes about 100 bytes for each block of the pool, by calculation.
- **Tests.** `tests/monitor/test_hosts_answers.py`, and `ServiceTest.AHostThatHasTheWholeBudgetMakesWayForAnother` and `ABannedHostGetsNoneOfTheBudget`. The older test of the budget now fills it with bytes.
