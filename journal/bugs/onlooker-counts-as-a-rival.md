# A worker that only looked counted as a rival

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** After one lost race, a claim of 8 was refused for 12 s with 399 blocks free, while another host kept asking for 1,000.
- **Cause.** A look counts as work on the device, and each sight of a rival renewed the worker's memory of its lost race.
- **Fix.** That is renewed only while the free count has changed within a second. Renewing it only at a change was tried first, and put refusals with room above the placement test's limit, 144 against 125.
- **Cost.** An onlooker can still keep the last blocks from the loser of a race for 1.1 s.
- **Test.** `src/client/worker/middle/claimer_test.cc`, `APartyThatOnlyLooksKeepsNobodyFromTheLastBlocksForLong`.
