# A second scraper timed out while a device stalled

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** It waited 4.7 s.
- **Cause.** A latecomer waited for the page in hand, a rest, and a page of its own.
- **Fix.** It gets the page in hand, and the rest is at most 0.5 s.
- **Cost.** A page can be up to 2 s older than its request.
- **Test.** `tests/monitor/test_page_staleness.py`, `test_a_second_viewer_gets_the_page_that_a_stalled_device_is_holding_up`.
