# Room that a cache made for its sibling was lent to another host

- **Found by** the simulation's seed 106702, at `e0b4977`, as a breach of promise 12.
- **How it showed.** A worker that took over from its host's cache ended with 581 blocks, and was due 674. Another host, which gives nothing back, kept 924 of a share of 753.
- **Cause.** The cache paid in steps. Between two of them it was within its share, so the figures said that nobody was held back. The other host still had those figures when the cache, on newer ones, released 371 blocks. It took them for idle, and borrowed 175.
- **Fix.** The figures also say so while a share binds a worker that can give back, and a worker below its share is growing.
- **Cost.** Meanwhile a worker that makes no room by itself cannot go above its share.
- **Test.** `NothingIsLentBetweenTwoPaymentsOfACacheToItsSibling` in `src/daemons/manager/water_level_test.cc`. With the fix in force only for that scene, the seed ran as before until the figures in question, and both hosts ended with 749 blocks.
