# A cache beside a plain worker was not asked for room

- **Found by** a model that tested workers under faults.
- **How it showed.** One host held two devices, one through a plain worker and one through a listener. Another host's claim of 1,100 blocks, within its share, was refused after 15 s.
- **Cause.** Managers applied a host's firm fraction to each device alike, so each seemed to have 1,024 blocks to give.
- **Fix.** While a claim of over 16 blocks stands, they read each slot's count on each device, for hosts that have both kinds of worker.
- **Cost.** One more load for each device in those rounds.
- **Test.** `src/daemons/manager/fair_shares_test.cc`, `ACacheIsAskedForItsDeviceThoughItsHostIsFirmOnTheOther`.
