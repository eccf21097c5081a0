# Evicting is paid for by progress

## The problem

Needless evictions were mended case by case in two releases, and models that tested the next found two more: one insert ended 3,795 claims in a device's restart, and one hopeless run
cost a listener 1,651 GiB of 5,699. Each time a loop asked for victims by a belief, and never looked at what the earlier ones had bought.

## In the worker

| Option | Verdict |
|---|---|
| A fixed cap of victims for a call | Rejected by reading. A claim on *n* devices rightly costs *n* times its size, a run costs whatever `evict` gives before it is clear, and a cache's oldest claims may all lie on a draining device. A cap would refuse those, having evicted in vain |
| Count only victims that reach an outbox | Rejected by reading. Victims in a place that is being cleared are freed at once, and other threads take some |
| Stop until the devices have answered anew | Chosen. A stalled device cannot answer, so it becomes late and costs time. A stale count or a drain shows in the answer. A call that is right loses a round trip, ever more seldom |

This does not bound a call whose fresh facts are wrong. Six refused rounds do that.

## In the manager

Choosing places by one rule, `find_place`, mends the case that was reported, whose holder does not listen. It does not help if the holder listens and stays, or releases other blocks but never these.
So listeners, who alone lose by being asked, are asked last. A holder that stays costs the others one place, and is asked first from then on. A listener that leaves most of each place and keeps a little would still
empty itself, so places that were left in vain also lengthen a pause for that size. Each manager learns for itself, so three can cost three times as much for claims that do not wait.

## In the simulation

`tenure-sim --only-outages` has one worker fill the pool, and then stalls or restarts a device for 5 ms to 2 s. It bounds each insert's victims, and demands an answer through 400 ms.
A first form demanded one through any outage. Five seeds of 300 were refused after 500 ms of a restart, as documented. The rules are not judged in the storm, where debts, drains and siblings all rightly cost victims.
With the insert's fixes taken out, and a ceiling that outlasts a stall, 92 of 300 seeds fail: most evict after the stall, and in three one insert ends 28 to 81 claims.

## In the history check

The long form's `brief_outages` stalls a device for 5 ms to 2 s, or restarts it, under caches whose demand is steady. `outages-cost-few-victims` allows an insert the documented allowance, doubled once,
and four late victims: 34 claims for one block. `short-stalls-cost-no-answer` demands a grant through a stall of 300 ms.

**Neither rule fails on 0.5.0.** They judged 184,000 and 350 of its inserts in six runs. A stall of 20 ms before each restart, as in the first report, did not help: the worst insert then ended 25 claims.
The likely reason is that the report's cache had all its oldest claims on the device that went, where this load mixes them. So only doctored histories show that these two rules can fail, and the simulation is what guards the fixes.
