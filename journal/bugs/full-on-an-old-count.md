# On a slow link, `full` may rest on a count that is 100 ms old

**Still open.**

- **Found by** a model that tested the checks.
- **How it shows.** A claim that has lost a race on a slow link gives up devices that had under 1/340 free within 100 ms, or under 1/128 where round trips have doubled. Version 0.2.0 allowed 5 ms and 0.3%.
- **Cause.** [The rule for slow links](../racing-for-the-last-blocks.md), which keeps racing workers from overloading a device.
- **Tried.** With that rule taken out, `WithNoManagerTheyAreRefusedAfterBoundedWork` fails: a refusal's p99.9 takes 239 round trips against a limit of 30, and 90% of the inserts are granted against 98%.
  That is worse than the refusals, which lose nothing. So the rule stays, and with it the history check's allowance.
