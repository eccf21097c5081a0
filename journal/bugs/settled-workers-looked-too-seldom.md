# Settled workers looked too seldom

**Found** by `tenure-sim --scene steady`, which plays one scene of a full pool alone: four failures in some 25,000 seeds, where over 50,000 plain seeds had shown none. A worker that owes nothing and wants little looks at its figures only every 250 ms.

| How it showed | Cause | Fix |
|---|---|---|
| Promise 12: 994 blocks of 1,000 | A slow cache far below its share heard late of the room that was made for it, and evicted for half of its inserts | A worker that is growing towards its share is not settled |
| Promise 9, three times: a claim that fitted was refused 0.5 s after its rivals had stopped | A rival's record (250 ms), the managers' round (100) and the worker's own look (250) add up to more | Before its share refuses a settled worker's claim, it loads the figures again, and waits up to 20 ms for them. The test is in `old_figures_test.cc` |

**Cost.** One round trip for the first refusal of such a worker. It then looks every 100 ms, and later refusals await nothing.

**Not tried.** A host's own last claims count against lending it the free room, since the managers ask whether *any* host below an even share is claiming. One of the three seeds would have passed without that.
