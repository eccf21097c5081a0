# Members shed for what a writer has lacked

**A writer counts the room that it had to evict or wait for. Cold members owe that once, less what lies free, and pay with gaps first. Nobody sheds beside a job that would take the room.** [Who is cold](coldest-first.md) is decided as before.

## The problem

In 0.6.0 a writer reported a pace, and members shed at that pace until the next report. That is a forecast, and testers found five ways in which it was wrong:
[three](bugs/a-flood-under-a-limit-emptied-other-tenants.md) about demand, [one](bugs/cleared-room-stayed-with-idle-hosts.md) about gaps and [one](bugs/a-waiting-job-took-the-pool-from-busy-caches.md) about who gets the room.

## What a writer asks for

Only the first two and the last were built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Its pace, as in 0.6.0 | A flood under a limit of 64 MiB cost another tenant 411 to 647 MiB |
| All that it stores within a second of a refusal, less the free room beyond a sixteenth | 150 MiB, in one run. It still counts sets at a limit, and room that the managers have already made |
| Only what it evicts | A writer that has been fed evicts nothing, and so asks for nothing. Every other victim would be its own, and warm |
| A level of free room, which members keep up | Needs no counts. But whoever else takes that room is fed too, four times a second |
| **What it evicts or waits for, and again whatever it uses of that** | Chosen. It is a window: no more is on its way than the writer has lacked, or than its limit leaves. 124 to 176 MiB |

I took that rest for members' waste. But in the worst run they had shed nothing: the flooding host was below its share, and the managers made room for three times its pace.
A keeper now tells its worker how far the namespace can grow, and wants no more. That left **70 MiB**, in two runs of two.

A report carries a running count, so a member that misses one, or reads it twice, owes the same. The count of free blocks comes in the same load as the reports. The worker's own count can be minutes old in an idle keeper.

Some waste remains. Room comes a quarter of a second to a second after it was lacked, and by then the writer may have stopped. To shed only for demand that still stands would never feed a host that stores one prompt every two seconds.

## Gaps

Reports could say how many gaps each member has, so that no value goes while any are left. But one member whose gaps are of no use would then stop all shedding, as a mixed host once did.
So each releases its gaps by itself, all at once, and the others see them as free room. Until that room is there, they may shed for one look.

## A job that waits

| Option | Verdict |
|---|---|
| A member that stores counts as wanting its whole share | Others that can give back would be asked for blocks that it does not need. A writer could not grow past its share either |
| The managers count the shed room as the writer's | Once the writer has it, it is above the level and the other is below. The job's share rises, and the writer is asked |
| The managers pool the members' demands | Keeps idle members' room moving beside a job. But it changes what promise 12 means, and room that waits for a writer's next prompt is still nobody's |
| Members watch their total, and rest when it falls | Needs no manager, but each trial leaks. 0.6.0's rests were such a rule, and the job got 384 blocks |
| **The managers say that such a job is waiting, and members then keep to their shares** | Chosen. No share changes, and the job got 68 blocks for a share of 57 |

A private cache is always short of room, and does not count: it gives back what it took. With no manager, only the rests protect the members.

## Beside 0.6.0

Its members read the pace, and multiply it by up to a second. So the pace is now the blocks of one report, however short its period, and they shed too little and not too much.
Its writers report no count. They are owed what they have been seen to grow by, plus one block.
At first that included growth into free room just before the pool filled, and the test with both releases lost 18 blocks for 4.

## Hits

These are single runs of `uneven_hits.py chats` on a very busy machine, as percentages of one LRU's hits in each phase. Seed 1 is from before the managers limited debts to what is wanted.

| Day | Seed | Build | Phases |
|---|---|---|---|
| Idle hosts | 1 | This | 98.4, 98.8, 97.6, 97.1, 96.8 |
| Idle hosts | 2 | This | 98.5, 97.5, 98.3, 97.5, 96.9 |
| Prefill hosts | 1 | This | 98.8, 97.6, 97.3, 95.9, 97.0 |
| Prefill hosts | 2 | This | 98.6, 96.6, 97.4, 95.4, 95.8 |
| Prefill hosts | 3 | This | 98.8, 98.1, 97.6, 96.8, 97.2 |
| Prefill hosts | 3 | 0.6.0 | 98.8, 97.9, 97.7, 97.7, 96.3 |
| Prefill hosts | 3 | A 24th of the pool may lie free, and not a 64th | 98.9, 97.5, 96.6, 97.5, 93.4 |

I had guessed that more free room would spare bursts their own evictions. That one run does not show it.
