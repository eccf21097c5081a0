# A run that could never fit emptied other hosts' caches

- **Found by** a model that put the pool under stress.
- **How it showed.** In a pool two thirds free, one waiting claim of 1 GiB cost another host's cache up to all of its 1,000 values, and was refused.
  The same requests filled a host's 26 places, so `tenure extent release` failed in up to 17 of 20 tries.
- **Cause.** Managers had two mechanisms. One kept a place for a waiting run, and passed over firm holders. When it found none, the other chose two places by occupancy alone, every 350 ms,
  and asked whoever held them.
- **Fix.** The second now only keeps small claims out, which costs nothing. All asking goes through `find_place` and `Vacating`: see
  [evicting is paid for by progress](../evicting-is-paid-for-by-progress.md). An operator's request takes the place of one to defragment if no other is free.
- **Cost.** In a pool with ample room, a claim that does not wait has its place asked for up to 1.5 s later, since workers must first say whether they listen. It gets one place, where it got two on each device.
- **Test.** `src/daemons/manager/vacating_test.cc`. `test_workers_that_ignore_defragmentation_lose_nothing` relied on the bug: it expected a listener to be asked beside a firm holder. Both holders now listen, and both must hear.

## What the first fix broke

It dropped all wishes while any run waited. A model that tested it found two refusals: one hopeless waiter kept every claim that does not wait from its place, and a listener with a block in each place never got its own waiting run.
Wishes are now dropped only while a place is kept, or if they are of the size of a waiter that does not listen. A worker repeats a wish once a second, since the device has room for one.
Another's wish can still be overwritten before a manager sees it, and then needs a second refusal. The tests are `DoesNotKeepAShorterOneFromItsPlace` and `AListenerIsAskedToMakeRoomForItsOwnWaitingRun`.
