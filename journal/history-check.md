# Judging the product from outside

## The problem

The model and the simulation are written by those who wrote the code, so they share its blind spots. The history check is written from the
documents alone, and sees only what the Python API and the commands answer. Its weakness is the opposite one: it cannot see why something
happened, so every fault has to excuse something, and each excuse can hide a bug.

## What version 0.2 changed

Five changes made rules of the check false. Each had a lazy answer, which was to drop the rule.

| Change | What the check does now | Rejected |
|---|---|---|
| A take from a reserve may follow a fence | It forgives a take only if no call on the claim ever worked and the worker had under a second to hear of the fence | Leaving takes out of `one-owner`, which would not see a reserve that gives a block twice |
| A host above its share is refused while there is room | A claim that is surely within its share is judged as before. For any other, the room is reduced by what the other hosts asked for in the last 3 s | Stopping the managers in the full-pool runs, which would test a pool that nobody runs |
| A quota's parts move between devices | It judges the total, and demands a grant whenever the total has room and the managers run | Keeping the bound for each device |
| `fragmented` also means that only several devices together have the room | The census knows every free block, so it demands exactly that reason | Allowing either reason |
| Agents beat every 250 ms, not every 100 ms | A fence may come 2.75 s into a pause | Widening every allowance that was made from the old interval |

A batch is recorded as one call for each of its claims, with the same start and end. So every older check applies to batches unchanged.
`release_many` returns only a count, so a claim in it proves nothing unless the count is all or none.

The older checks of contents use five fixed cells in a block. They cannot see a stale byte beside an unaligned write, which is the risk of memory
that passes from owner to owner. So one thread of each worker writes runs of one value around the edges of pages, chunks and blocks, and records
what it reads as runs. A read of megabytes then takes one short line.

## What it found

- After `tenure device undrain`, the drain's release request still stood, so workers were asked for every new claim on that device.
- A scattered claim that fitted only across devices was told to "claim scattered blocks".

## Wrong guesses

- The check first reported old bytes in claims that came from a reserve. They were raw stores by the same host, made while the block lay in the
  reserve, which the host is allowed. Such a store now counts only if it came after the block's last known claim.
- A ban with `--timeout 2s` was meant to reach the devices that answer while one is paused. The command spends those 2 s waiting for the
  silent one, so it changed nothing, and the check of `banning` never ran. The count of how often each promise was exercised showed that.

## Earlier runs

Version 0.1 had 106 named checks. Its long form exercised all of them in 13.6 million calls and 4,822 faults, on 19 clusters on a 32-core
virtual machine, and none was broken. Workers were stalled or paused for up to 32% of their lives, and a host could rightly be fenced for 5% to 21% of the time.
