# Another thread's hopeless claim made one take evict a whole cache

- **Found by** a model that tested the recorded histories. The widened property test of the evicting rule found the refusals.
- **How it showed.** While one thread retried a claim that could not fit, a take of 4 blocks ended all 200 claims, with room to spare. So did 0.3.0. Inserts beside such a claim were refused, some after their victims had ended.
- **Cause.** The blocks that a search looked for counted against the worker's share as if it held them. A share that began to bind during the search made them a debt.
- **Fix.** A search is never a debt. One that the last free count speaks against, or a plain one for a run, keeps none of the share from other claims. If they use the share up meanwhile, it stops and chooses again.
- **Wrong guess.** Ending the debt alone passed the script, but 14 of 3,000 seeds still refused an insert that had room.
- **Cost.** A claim that has to search reads its share once or twice more.
- **Tests.** `src/client/worker/evicting/insert_test.cc`: `PaysNothingForAnotherThreadsHopelessClaim`, and seeds 402 and 1321 of the property test.
