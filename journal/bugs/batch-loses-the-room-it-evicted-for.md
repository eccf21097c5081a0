# A batch evicted for a large claim, and then put a small one in its place

- **Found by** the property test of the evicting rule, at 3,000 seeds.
- **How it showed.** A batch of 137, 79 and 449 blocks ended 666 blocks of victims, and the 449 were refused. In another seed a claim of 502 was refused as `full` beside 510 free and own blocks.
- **Cause.** Each reckoning placed the claims anew, and the victims made the large claim's only device the cheapest for the small ones. In the other seed, blocks that a device had refused for the quota stayed off the worker's free count.
- **Fix.** The claims stay on the devices of the plan that victims ended for, if a cheaper plan has room for fewer. Refused blocks count as free again.
- **Cost.** None.
- **Test.** `src/client/worker/evicting/insert_test.cc`, seeds 1150, 1469, 1880 and 2284.
