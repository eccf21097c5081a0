# Cold members gave up values that made no room

A tester found these in plain use of [coldest first](../coldest-first.md), before any release had it.

| What happened | Cause | Fix |
|---|---|---|
| A value of 110 blocks that could never fit was tried every 2 s. An idle member lost all 600 values, and the writer evicted none | Any refusal made a host count as one that evicts for a full pool | Only a refusal of a value that its own blocks could hold does |
| A member with one private value in each block lost all 700 shared values, and kept its 50 blocks | It went on evicting whether or not blocks came free | It stops while a quarter of its room is gaps that it has yet to release. A smaller bound could stall values of several blocks, whose gaps close only as their neighbours go |
| After clears, an idle member kept 57 blocks for 7 of values, for good | Values were moved only just after an eviction, and a clear forbids that for 2 s | It tries again each second, while any member is short of room |

## Evicting ahead of the blocks

Two losses were left, with one cause: values were evicted for all the blocks that were due, before any had come free.

| What happened | Before | After |
|---|---|---|
| Asked for 100 blocks on a link of 300 Mbit/s, a cache could not move values within 0.2 s, and paid again with whole blocks | Values worth 150 blocks | 101 |
| A cold member with a private value in each of its 50 blocks evicted up to the quarter | 15 blocks' worth | 4 |

It now evicts one *step* ahead of the last block that it released. A step is 4 blocks, and doubles up to 32 while moves take under 50 ms.
Counting from the last release, and not all gaps, keeps values of several blocks from stalling. On a quick link the losses and times are the same as before.

On a slow link the rest is still paid with whole blocks, hot values and all. Waiting would keep them, but a worker that has not paid a quarter in 250 ms counts as firm, and other hosts then evict in its place.
