# A slow status looked like a leak

**Seen** as `no-leak`, in the short history of seed 13 in the narrow build. The status had 285 blocks owned, and its workers' counts added up to 169.

**Nothing had leaked.** The census accounted for all 384 blocks, the status that the stage read next listed each worker's exactly, and after the closes all 384 were free. The narrow build had no part in it.

The check took the first status to *begin* after the census. That was one of the operator's, which began 12 ms before the stage's and took 115 ms. The stage had its answer by then, and had told the workers to close.
So the operator's status read one device's counts before the census released its 116 blocks there, and the slots' counts after. A status is no snapshot.

The check now takes the first to *end*. The stage's own ends before any worker closes, so that one is compared exactly, with no allowance for a closing worker.

Test: `slow_status_meets_the_closing` in `test_checker.py`.
