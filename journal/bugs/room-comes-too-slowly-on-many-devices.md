# Room came too slowly on many small devices

`tenure-sim --many-devices --only-full-pool` broke promises 9 and 12. The test `simulation_many_full_devices` runs the first two seeds.

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 587 | A waiting run of 642 blocks was refused at once | The scene was wrong. It drew the size from the devices' tables, and none backed more than 632 | It goes by what they back, as the scene before it does |
| 883 | A waiting claim of 144 timed out beside 238 free blocks on 20 devices | The holder had a listener, so it was to move half of the lack at each look. But it made room only by evicting, and its victims on that device came in one burst every 0.85 s. It renewed the second half, and the place moved on | Victims there are freed for the whole lack. Only the listener is asked for half |
| 219 | A host stayed at 901 blocks of a fair 1,800 for 8 s | It released whenever it was refused, so none of its claims of 17 blocks stood. Only a standing claim counted crumbs as no room, and the 113 free blocks seemed to cover its want | Crumbs count as no room for one such worker: see below |

I first blamed 883 on the place moving on after 500 ms. That only lost the half that had been gathered.

Seed 219 was then the only failure among the first 1,000. [A patch](../the-onset-of-overload/crumbs.patch) counts crumbs as no room for any worker that is refused and wants to grow.
It mends 219, but 618 and 677 then break promise 12, and in 677 a cache's sibling gets under half of its due. Those were not traced, and the patch was left out.

## The second try

Other changes moved the seeds: 219 passed, and 100, 618 and 885 failed with no patch. So a seed makes no lasting expected failure, and 618 was not the patch's doing.

In 100 and 885 the worker's claim stood in only some of its records, so its want was covered by crumbs at the other looks. Managers now add the crumbs to the want of the one refused and growing worker that is furthest below its share.
Counting them for every worker could empty a pool of hundreds. They count only if they exceed its want: without that, 677 freed so much at once that a host which gives nothing back took it.
A first form went by a flag that half of the records lack, and left out workers that had used `evict`. It changed nothing.

999 of the first 1,000 seeds now pass, as do 100 with faults on many devices, and 3,000 ordinary ones. With three devices or fewer the rule never applies.

**618 was left.** Its 64 devices each hold one or two claims of 252 blocks, so a third of the pool is crumbs. Shares are of the whole pool, so the first host is within its own, and the newcomer bears all of that loss: it has 4,788 blocks beside 12,600.
Taking crumbs off the capacity would change every share, and they depend on whose claim is meant.

## The third try: waste is in no share

A model traced seed 372, and it is 618 again. Claims of 213 blocks can fill only 18,318 of its 25,841. The first host stayed within its half, at 12,780, and the late one had the other 5,538.

**Fix.** The managers divide the pool less the crumbs that no worker could use. That is by the smallest of their latest claims, so one worker with small claims ends the waste, and gets those blocks.
A host with small claims of its own must not fall below its due for another's large ones, so the waste costs it at most a sixteenth, plus its own largest claim for each device. For that, an idle worker now records the size of its last claim.

**A fault of its first form,** which a model that tested it found. It counted hopeless claims, and only workers that had been refused. One waiting claim of 700 blocks then made all 4,526 free ones waste, and a cache evicted 46 claims for 6 inserts.
Waste now needs a claim that a device could grant and that is small beside the pool, and the size of every worker that holds or wants blocks counts. The tests are `WaterLevelTest.RoomIsNoWaste…`. So beside an idle worker with small claims a newcomer still bears the crumbs, which its due allows for.

**The check.** The simulation took one claim for each device past three off the pool, which was half of that seed's. It now takes off only what claims of that size can never fill, less three claims.
That much must stay: no division of 18,318 blocks gives two hosts nine tenths of 12,920 each.

**Cost.** One more search for a level in each division, while there is waste. **Tests:** `WaterLevelTest.TwoHostsShareTheLossToCrumbs`, and seeds 372 and 618 in `simulation_many_full_devices`.

Seed 100 once failed at `4af3174f`, where a cache's sibling had 2,624 blocks and was due 3,024. It has passed since, and was not traced.

## A newcomer that evicts

Seed 53 with faults, and seed 4 without, left a newcomer with 2,484 and 891 blocks where 2,963 and 1,198 were due. It evicted whenever it found no room, so no claim of its stood, and borrowers had to leave it only one claim on each device.
The host that paid borrowed its payments again before the newcomer's next figures showed them. Borrowers now leave its want, as for a claim that stands. In seed 53 it has its share after 1.75 s.
