# On a slow link, `full` may rest on a count that is 100 ms old

**The old count is still open.** A refusal with 0.78% free is mended.

- **Found by** a model that tested the checks.
- **How it shows.** A claim that has lost a race on a slow link gives up devices that had under 1/340 free within 100 ms. It also gave up those with under 1/128, where round trips had doubled. Version 0.2.0 allowed 5 ms and 0.3%.
- **Cause.** [The rule for slow links](../racing-for-the-last-blocks.md), which keeps racing workers from overloading a device.
- **Fix.** The part of 1/128 is gone, from the product and from the history check. The tests of placement pass without it, at full size too.
- **Tried** for the old count. Each fails `WithNoManagerTheyAreRefusedAfterBoundedWork`, which allows a refusal's p99.9 30 round trips. That overload is worse than the refusals, which lose nothing, so the 100 ms stay, and with them the history check's allowance.

  | Rule | Round trips |
  |---|---|
  | No rule for slow links | 239, and 90% of the inserts granted against 98% |
  | Counts of 5 ms, and 1/340 | 33 |
  | Counts of 5 ms, and 1/128 | 34 |
  | Counts of 5 ms and four round trips | 35 at full size, though it passes at an eighth |
- **Tests.** `src/client/worker/middle/claimer_test.cc`: `AClaimThatLostARaceLeavesOnlyTheLastBlocksOfADeviceThatQueues`, and `ExpectedToFailOnASlowLinkAClaimIsNotRefusedOnOldNews`.

## A second attempt

The old count is needed only where links queue, so it was kept for those alone. The same test, in round trips:

| Counts of 100 ms are believed | An eighth of the size | Full size |
|---|---|---|
| On any slow link, as now | 17 | 13 |
| Never, but all devices are asked at once, congested ones too | 32 | |
| Only while round trips are twice the quickest | 26 | **57** |
| Only while they are a quarter longer | 18 | |

By the time that round trips have doubled, it seems too late to stop asking. The last rule would leave the bug on any link that has some load. None was kept.
