# Shared values go coldest first

**Keepers compare the ages of their coldest values, and the coldest give up room of their own accord. Small values are moved, so that only cold ones are lost.** The managers take no part.

## The problem

Each host evicted alone, within its fair share. A user scaled two of four hosts' servers to zero, and their dead values kept half of the pool for good.
`python/bench/uneven_hits.py` shows more: with a quarter of the hosts at work, the cache had 50 to 62% of the hits of one LRU, and about 70% when one host stored most values.

## Who decides

| Option | Verdict |
|---|---|
| The managers take cold blocks out of a keeper's demand, and so ask it for them | The first plan. Promise 12 says that no host is asked to go below its due, and a due counts what it holds. The record had 23 spare bits, and the shares were being replaced |
| A pure function in the managers, with a region for reports and one for advice | Works with any shares, but advice takes two more steps to arrive, and needs a manager |
| Writers send letters to all members | As many letters as members, squared |
| **One table of reports on one device, and each keeper applies the same rule** | Chosen. To the managers a cold keeper is a modest worker, so promise 12 holds as written. Each loads the whole table, so the period grows with the members: 2 s at 1,024, or 12 MB/s from that device |

An age is a length of time on one host's clock, so no clocks need agree. A report lapses by the clock of the device that has it. Keepers that reach different first devices form groups, each of which evens itself out.

## The rule

[The model](coldest-first/model.py) has four hosts, 50 ticks in a turn of the pool, and a tick's delay each way. With no rule it is within three points of 0.5.1 in every phase. A cell is the worst phase of the chats, as a part of one LRU's hits, for a day of idle hosts and one of prefill hosts.
*Moved* is the blocks that change hosts for each one that is stored. These have 8 values in a block, and move values for free.

| Rule | Idle | Prefill | Moved | |
|---|---|---|---|---|
| None | 50.4 | 73.6 | 0 | |
| **Stop claiming above 1.1 times the youngest writer's age and 0.8 of the oldest; shed above 1.25 and 0.9** | 96.9 | 97.0 | 0.30, 0.40 | Chosen |
| From the youngest writer's age alone | 93.3 | 97.0 | 0.30, 0.38 | A newcomer's age is nearly zero, so all shed alike, and not the coldest first |
| From the geometric mean of the two | 96.9 | 97.4 | 0.30, 0.37 | No better here, and up to 6 points worse with 12 hosts |
| No gap between the thresholds | 95.1 | 94.9 | 0.40, 0.47 | Blocks go to and fro |
| A gap of 1.5 to 2 times | 93.2 | 93.7 | 0.23, 0.24 | |
| Keep two ticks of the writers' growth free, in place of waiting for refusals | 96.8 | 96.9 | 0.31, 0.38 | The same, and it needs the count of free blocks |
| Other hosts' reads are no use | 89.4 | 89.4 | 0.29, 0.37 | Worst under even load. They already counted |
| The chosen, with 12 ticks in a turn; with 200 | 93.3; 96.4 | 92.3; 97.8 | | A real turn is minutes, or thousands of ticks |

The cold shed at the pace at which writers store, and no faster. So the loop has no gain to overshoot with: a writer's age then rises by a second each second, until it is no longer the youngest.

## Whole blocks lose warm values

I had expected the rule to be enough. But a block of 32 values nearly always has a warm one, and the loss of one page spoils the rest of its prompt. With 32 values in a block, the worst phase was:

| A keeper gives up | Chats, idle | Chats, prefill | Trace, idle | Trace, prefill |
|---|---|---|---|---|
| Nothing | 51.0 | 66.5 | 54.6 | 72.1 |
| The blocks whose latest use is oldest, as it did on request | 83.9 | 81.6 | 94.7 | 94.9 |
| Those with the oldest mean use | 87.1 | 87.3 | 90.1 | 90.6 |
| The same, by the harmonic mean | 87.8 | 89.1 | 92.2 | 92.1 |
| **Its coldest values, and moves others into their gaps** | 97.6 | 97.8 | 97.3 | 94.9 |

[Moving values had been rejected](cache-drains.md), because users delete and clear without the keeper.

| Way to move one | Verdict |
|---|---|
| Change its pieces in place | A reader between the words retires the index. A new version makes a paused delete miss |
| Link the copy behind the original | A delete that has walked before that leaves the copy standing |
| **Link it in front, as a set would, once the bytes are there** | Chosen. An eraser walks again until it finds nothing newer. A move raises the count that makes a clear begin again, and none is made for 2 s after a clear's step, so the clear ends |

Without the second walk, a test that races the two brought a value back once in 3,000 rounds. A library of 0.5.1 has no such walk, but erases a shared key twice in each delete.
It would miss a value that moved within both of those steps, each of some tens of nanoseconds. That is possible, and open. To move a value at most once in 2 s would close it, but I estimate that a fifth of the values to be moved would have to be dropped in the benchmark.
That library erases a private key only once, so private values never move.

## What the real programs added

These are single runs of the prefill day, with each change on top of the last. A cell is the worst phase.

| Step | Chats | Trace |
|---|---|---|
| 0.5.1 | 66.5 | 70.4 |
| The rule, with moves | 84.0 | 92.2 |
| A request for up to 128 blocks is paid by moves too | 78.0 | 90.8 |
| After such a request the cache may grow at once, and not after 2 s | 92.3 | 95.6 |
| A writer's trial ends when nobody sheds for it | 96.0 | 98.5 |

Fair shares still move blocks: a member below its share that becomes warm takes from the largest, a few blocks at a time. Each such request stopped the largest for 2 s, so it hardly ever grew. While that was so, paying by moves showed no gain. It was not timed without that afterwards.

A writer may be unable to grow, as when its own host's workers take whatever comes free. Its age would then be the horizon of the whole pool. So one that uses under an eighth of what is shed for it rests, for 1 s and up to 64 s.
At first a trial added up separate spells. Under even load, blocks that came and went again counted as failures, and the host that became the prefill host rested for 7 s.

## Results

These are percentages of the leading-run hits of one LRU of the pool's whole size. Each cell is the range of three runs, old and new in turn, with seeds that were not used before. Four hosts share 768 MiB on three devices,
over loopback on a busy machine. Pages have 64 KiB, a turn takes 10 or 12 s, and a phase two turns. Every page that hit had the right bytes. In a small pool the trace has few hits, so a phase can pass 100 by chance.

| Idle hosts | Even | Half idle | A quarter at work | Another quarter | Even again |
|---|---|---|---|---|---|
| Trace, 0.5.1 | 99.9 to 101.4 | 75.6 to 85.3 | 53.4 to 61.6 | 55.1 to 58.6 | 92.4 to 92.8 |
| Trace, now | 98.1 to 99.9 | 95.6 to 99.4 | 99.2 to 101.0 | 99.0 to 99.8 | 97.0 to 98.1 |
| Chats, 0.5.1 | 98.5 to 99.5 | 77.9 to 79.8 | 54.5 to 55.1 | 50.1 to 52.6 | 89.8 to 91.7 |
| Chats, now | 98.6 to 99.6 | 97.4 to 98.6 | 98.1 to 98.8 | 96.2 to 96.9 | 97.2 to 98.1 |

| Prefill hosts | Even | One host has 88% | Another has | Falling, 10 to 1 | Rising |
|---|---|---|---|---|---|
| Trace, 0.5.1 | 99.9 to 101.4 | 75.5 to 79.3 | 71.0 to 79.0 | 84.5 to 89.5 | 89.6 to 100.1 |
| Trace, now | 98.1 to 99.9 | 96.9 to 99.4 | 99.6 to 100.5 | 97.9 to 98.7 | 98.4 to 99.7 |
| Chats, 0.5.1 | 98.4 to 99.6 | 72.3 to 76.9 | 68.6 to 70.7 | 85.8 to 89.0 | 89.5 to 92.1 |
| Chats, now | 98.4 to 99.3 | 97.7 to 98.2 | 97.2 to 98.9 | 96.5 to 98.3 | 96.3 to 97.6 |

One run of the documents had 98.9% or more. The user's own replay with two idle hosts hit 30.6% of pages, where it had hit 26.4%, and one LRU hits 30.9%.

## What it misses

**Hosts that hold only a few prompts.** A host that gets a long prompt evicts its own values at once, and room comes half a second later. With 16 hosts of 200 pages and prompts of up to 100, the phases had 93 to 95%.
With 8 hosts of 100 pages they had 84 to 94%, where the model gives no rule 52 to 83%. Both runs fell far behind their schedule on a busy machine. In the model, with 12 hosts of 200 pages and 50 ticks:

| Remedy | Idle | Prefill |
|---|---|---|
| None | 90.2 | 86.4 |
| A refusal counts for 0.15 of the writer's age | 90.8 | 86.3 |
| Shed at twice the pace | 92.0 | 87.5 |
| Never shed the last tenth of a share | 88.2 | 88.8 |
| Keep 2% of the pool free | 91.1 | 93.1 |

Only the margin helps much, and it costs up to four points in other phases. To store the value on the coldest host would mend it, but a value lies with the host that set it.

**Hosts that mix private and shared values** in the same blocks give up few of those.

**The code grew** by 620 lines. I had hoped to delete some of the store's orders of eviction. Each serves private values or capacities too, and this adds one.
