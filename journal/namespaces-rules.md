# A namespace's rules

**Keepers declare a stake in each limited namespace, and the one with its coldest values gives way when asked. Each value carries its own date and greatest age.** The managers only save the rules.

## The problem

A tenant's `capacity` was for one host, and any client could raise it. A flood evicted a system prompt, and nothing expired. With the chat trace beside a tenfold flood, the chats had 41% of the hits of an LRU of a third of the pool.

Of the options below, only the chosen ones were built. The others were rejected by argument or arithmetic.

## The rules' way to the keepers

They are settings like any other, so the quorum needed no change. A command reads the policy only from devices, so a device has the names too. Two words in the header, which every party already loads, say whether there is anything more to load.
A pool with no rules therefore takes no more round trips to settle, and the simulation's seeds stayed as they were.

The command waits until every live keeper reports the new version. Without that, a script that sets an age and then gets would race the keepers.

## The limit

| Option | Verdict |
|---|---|
| An equal part for each member | One writer would get 1/64 of it |
| Write freely, and trim by the reports | Exact in what it evicts, but at 1 GB/s a report's 250 ms is four times a limit of 64 MiB |
| The cold shed at the writers' pace, as for [the whole pool](coldest-first.md) | They go on after a burst has ended, so the namespace falls well below its limit |
| One counter for each namespace, changed by CAS | What a crashed host had taken would be lost |
| **Store a stake, then load the others', and ring the coldest if the sum is too large** | Chosen. Of two that would pass the limit together, one sees it. The letter is only a bell, so losing it costs time |

A keeper asks a step ahead: a 64th of the limit, divided among the members, and at least 1 MiB. At the limit, one whose own values are within a tenth of the oldest asks nobody, so even writers cost nothing.
A stake has 4 bytes, since 1,024 namespaces on 1,024 hosts had to fit the annex. Nothing is loaded for a namespace that nobody writes.

## The floor

The same stakes say how much lies above a floor, and the coldest members stop protecting that. Namespaces with floors are left out of the store's orders of eviction, and their own orders compete with those.

That was not enough where one host holds a floor above its fair share. The flood's refused claims had the managers ask that host for blocks, and a keeper cannot tell whose claim it pays for.

| Step, in the simulation's pool of 48 blocks | Seeds that lost over 5% of the floor | The worst kept |
|---|---|---|
| Protection within each host | 2 of 100 | 37% |
| Smaller members claim only what is free | 1 of 200 | 77% |
| They leave three quarters of that, since the managers make room for a multiple of what a worker has just gained | 3 of 150 | 78% |
| They go on for 2 s after the last report of the floor. A report lapses for a moment when its period grows | 0 of 150 | 95% or more |

About half of the seeds have a floor. Two more changes between the last rows, a lower threshold and no claims at all while nothing is free, mended one seed and were not counted alone.

None of that held on real processes, whose floods are quicker than any report: [a floor lost values to each flood's onset](bugs/floor-pays-for-each-flood.md). All but the first step are gone, and the managers now spare floors.

| Option | Verdict |
|---|---|
| Keepers hold themselves back for longer | They still guess the shares, and two floods can race for one free block |
| Protected blocks count as firm | Claims could not take them |
| Managers load the reports of ages | Those lapse, and are of another moment than the records |
| **The record carries the count, and the shares of the shared caches are divided again among those alone** | Chosen. No other share changes, so floors yield to claims as before. Without a floor, the records and the figures keep their bytes |

## The greatest age

An index entry has no spare byte, and the file cannot grow while 0.5.1 maps it.

| Option | Verdict |
|---|---|
| The keeper erases what is too old | Users read the index while the keeper is paused |
| A table of rules in the index's padding | 2.7 KiB is too small |
| The time as the entry's version | An inherited value needs an older one than its place has had |
| **One more link, with the date and the rule** | Chosen. 0.5.1 frees it with the chain, and its own values are known by having none. A host has room for half as many shared values: 8 million |

Ages travel to an heir as lengths of time. The existing estimate of the giver's clock errs by the letter's delay, towards younger. For dates the heir uses the moment of its own promise, which errs the other way.

## What went wrong

| Fault | Cause |
|---|---|
| A writer lost its newest values below the limit | I first blamed its patience, wrongly. The cold host had evicted, but kept the empty blocks until its next tick, and the pool was full |
| Keepers went back to older rules, and erased values | A device that had been paused was behind. They now merge, as every other party does |
| Two commands at once left keepers on the loser's rule | Both had one counter, and the version summed only counters |
| A former member's stake took the whole limit for good | It went on reporting. It now needs the roll to do so, and a stake lapses |
| A keeper that returned lent values that had expired meanwhile | Only its sets waited for the rules. It now reads them before it serves, and a former member goes on reading them |
| A hand-over shortened the life of the heir's own newer copy | The copy took the giver's date |
| Tests of leaving hosts failed half the time | A keeper's first set reserved room and gave it back while it waited for the rules, so the values then lay otherwise |
| A request on one device, or for over 128 blocks, cost hot values and floors | Older faults. The first went by whole blocks, and the second took the blocks that were being packed: 544 hot values of 2,048, and now 32 |

## Results

All on loopback, on a busy machine. Hits are percentages of those of an LRU of a third of the pool, from one run of `examples/two_tenants.py` on four hosts.

| Chats beside a tenfold flood | No rule | A floor of a third | The flood limited to two thirds |
|---|---|---|---|
| The trace's first 2,000 requests, 8 KiB pages, 384 MiB on three devices | 41 | 100 | 91 |
| Made up, 128 KiB pages, 192 MiB | 55 | 101 | 95 |

One Python thread, values of 16 KiB, and a namespace that evicts for each set. These are the medians and ranges of five runs each, in turn. They differ by less than the noise, which is too large to show 3%.

| Thousands a second | Sets | Gets |
|---|---|---|
| A build from before, with a `capacity` | 24.3 (22.3 to 24.7) | 55.2 (54.1 to 61.7) |
| Now, the same | 25.1 (23.4 to 28.2) | 57.6 (55.0 to 61.0) |
| With all three rules instead | 23.9 (23.1 to 25.9) | 60.5 (54.3 to 63.9) |

64 idle hosts held a value in each of 1,000 namespaces. A cell is the milliseconds of CPU in a second, of all daemons together, in three spells of 5 s.

| | No rules | A limit and an age for each |
|---|---|---|
| Each keeper walked every account twice a second | 491 to 510 | 616 to 677 |
| It does so only after a change | 523 to 599 | 570 to 581 |

What is left is the manager's reading and merging of the rules, about 18 ms a second. Upkeep with 1,000 namespaces that are all being written was not measured.
