# The page showed old and partial rates as current

- **Found by.** A model, testing 0.5.0.
- **How it showed.** After a pause it gave a minute's mean as live. A silent device or agent was left out with no mark, and a restart lowered rates for 9 s.
- **Cause.** It kept an earlier reading of any age, and summed whichever meters it had.
- **Fix.** No rate spans a long gap or a fallen count. A figure that lacks a meter is marked, or unknown.
- **Still open.** Workers that live for less than the time between two questions go uncounted, and a private and a shared namespace of one name share a row: both come from the agent's counts. A removed device's rejections are forgotten when the manager restarts.
- **Test.** `tests/monitor/test_page_rates.py`, which replays readings in a browser.
