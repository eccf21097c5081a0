# Room came too slowly on many small devices

`tenure-sim --many-devices --only-full-pool` broke promises 9 and 12. The test `simulation_many_full_devices` runs the first two seeds.

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 587 | A waiting run of 642 blocks was refused at once | The scene was wrong. It drew the size from the devices' tables, and none backed more than 632 | It goes by what they back, as the scene before it does |
| 883 | A waiting claim of 144 timed out beside 238 free blocks on 20 devices | The holder had a listener, so it was to move half of the lack at each look. But it made room only by evicting, and its victims on that device came in one burst every 0.85 s. It renewed the second half, and the place moved on | Victims there are freed for the whole lack. Only the listener is asked for half |
| 219 | A host stayed at 901 blocks of a fair 1,800 for 8 s | It released whenever it was refused, so none of its claims of 17 blocks stood. Only a standing claim counted crumbs as no room, and the 113 free blocks seemed to cover its want | **Open** |

I first blamed 883 on the place moving on after 500 ms. That only lost the half that had been gathered.

Seed 219 is now the only failure among the first 1,000. [A patch](../the-onset-of-overload/crumbs.patch) counts crumbs as no room for any worker that is refused and wants to grow.
It mends 219, but 618 and 677 then break promise 12, and in 677 a cache's sibling gets under half of its due. Those were not traced, and the patch was left out.
