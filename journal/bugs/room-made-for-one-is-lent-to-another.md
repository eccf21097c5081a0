# Room that was made for one worker was lent to another

`tenure-sim --many-devices` found two ways in which lending broke promise 12.

## The holder borrowed its payments back

- **How it showed.** In seed 75 a newcomer had 470 of a due 1,275 blocks after 3 s.
- **Cause.** On over four devices a refused worker asks only its own two, and hears of other room from the figures, every 100 ms. The holder knows its own releases at once, and borrowed all but the margin.
  So the newcomer got a claim or two at each look. Its want follows its gains, and stayed small.
- **Fix.** There, the margin covers the want of a worker that is below its share and has a refused claim.
- **Cost.** Less is lent while such a worker grows. That was not measured on real processes.
- **Test.** `WaterLevelTest.OnManyDevicesBorrowersLeaveAllThatARefusedNewcomerWants`.

The first idea passed seed 75 and was no cure. So the options were compared with the scene forced: a join, and a holder that releases when it is refused.

| Option | Failed seeds, with a newcomer that waits | With one that retries |
|---|---|---|
| None | 10 of 600 | 16 of 600 |
| The newcomer recounts the device that last granted it a claim | 1 of 200 | |
| It asks that device before each refusal | 3 of 600 | |
| Only workers with credit borrow while it waits | 7 of 600 | |
| The last two together | 2 of 600 | |
| The margin covers its want if its claim waits | 0 of 600 | |
| Or has been retried for 50 ms | | 8 of 600 |
| **Or has been refused at all** | | 4 of 600 |

## A cache's last payment went to another host

- **How it showed.** With `--only-full-pool`, seed 208 gave a cache's sibling 1,344 of 1,512.
- **Cause.** Managers stop lending while a cache may be paying, but counted only caches that still held blocks. After its last payment a host that never gives back borrowed 384. This needs no particular number of devices.
- **Fix.** One whose share is nothing counts too.
- **Test.** `WaterLevelTest.TheLastPaymentOfACacheToItsSiblingIsNotLent`.

## What was left

The four forced seeds that still fail have 64 devices, and claims of 77 to 185 blocks. With `--many-devices --only-full-pool`, seed 587 refuses a claim of 642 blocks against promise 9. Before these fixes that seed passed, and seed 883 failed so with 144. [Both have been traced since](room-comes-too-slowly-on-many-devices.md).
