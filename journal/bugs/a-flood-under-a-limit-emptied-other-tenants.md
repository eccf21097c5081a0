# Members shed for room that nobody lacked

Models that tested 0.6.0 found three ways to it.

| What they saw | Cause |
|---|---|
| A flood of a namespace with a limit of 64 MiB cost another tenant 411 to 647 of 1,024 MiB. Most of that then lay free | For a second after a refusal, a writer reported the pace of all its sets, also of those that replaced its own values at the limit |
| One prompt that was 16 pages too long for the pool emptied an idle member | Members went on shedding at the reported pace after the prompt had ended |
| A writer lacked an added device. Another host lost all 300 values there, with 512 of 576 blocks free | Any refusal was taken for a full pool, and any block would do |

**Fix.** A writer [asks for what it has lacked](../room-between-members.md), within its limit. Members owe that once, less the free room, and only on devices that have the writer's report.
The managers had their part too: a keeper wanted three times its pace until its last claim. It now wants no more than the limit leaves. The flood costs 70 MiB.

**Tests.** `Overflows.*` and `Accounts.*` in the cache's unit tests, `test_a_writer_that_turns_over_its_own_values_asks_for_no_more_than_its_limit_leaves` and the next two in its file, and `tenure-cache-sim --evictions`.

**Cost.** Each exchange of ages loads 32 bytes more. A writer of 0.6.0 gets room more slowly, until it is upgraded.
