# Near a full pool, takes were refused while reserves lay idle

- **Found by** a model that tested mixed workloads.
- **How it showed.** With 98% of the pool in use and 1.6% in reserves, 17 to 19% of the takes were refused with room. Plain claims were all granted.
- **Cause.** Reserves could hold 2% of the pool however little was free. That left too little for the busy hosts, and nobody asks another host's reserve to give way.
- **Fix.** The reserves of workers that give nothing back keep to a quarter of what is free. In the same load they hold 0.2%, and none of 605,000 takes is refused with room.
- **Cost.** With under 8% free, more of such a worker's takes are plain claims, and in a full pool all are. Takes with `evict=` keep their 2%.
- **Test.** `src/client/worker/back/figures_test.cc`, `AReserveShrinksWithTheFreeBlocksUnlessItsWorkerGivesBack`.
