# The history check blamed a shared scrape

**Found by** two long histories over shared memory, seeds 27 and 82. `metrics-count-calls` said that an agent had counted 171 claims where its worker had made 200.

**Cause.** The check was right for 0.3.0, and had not followed [a fix](second-scraper-times-out-in-a-stall.md) and its cost. A scrape had timed out on a paused host. The agent woke, began a page for it, and waited for a worker that was killed just then. The next scrape came
meanwhile and was given that page, whose counts were 0.3 s older than its request. Waiting for the next page would pass the 3 s that a scrape is given. No claim was left out, or counted twice.

**Fix.** Only within 2 s of that host's own pause, in which a scrape went unanswered, a count may be up to 2 s old. All other scrapes are judged as before. The manual now says that scrapes share an answer. Both kept histories pass.

**Test.** The story `old_count_with_no_page_under_way` shows that the same old count is caught if no scrape gave up.

**Again, by 2 ms.** In seed 21 of 0.5.0 the agent began that page 2 ms after its pause had ended, and a scrape joined it in its last 2 ms. The window now allows 0.1 s for waking. A count may still be only 2 s old.
Ending the wait when the worker's socket closes would shorten such a scrape. It was not done: the leak check asks in the same way, and its second look at the table would then come before the sweep.
