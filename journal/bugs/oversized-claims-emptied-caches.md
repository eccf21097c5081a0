# Claims that could never be granted emptied caches

- **Found by** a model that recorded a pool under load. 0.5.0 has it too.
- **How it showed.** On a device of 512 blocks with 112 free, a worker asked for 2,048 and then 1,024, again and again. Nothing was granted. Its host's cache lost all 50 values, and another host's 240 of 750. One size with `evict` did the same.
- **Cause.** The managers drop a worker's standing claim if it is hopeless. But every claim also counts in the worker's pace, and a smaller refused one in its want, which nobody judges. So the pool seemed full.
- **Fix.** A claim that is larger than every device's capacity counts in neither, and does not stand.
- **Cost.** None that is known. Such a claim is still refused, or waits.
- **Test.** `test_nobody_is_asked_for_room_for_claims_that_no_device_could_hold`, and the tester's script with and without `evict`.

## Still open: two sizes that fit a device, but not the share

With 500 and 400 blocks in the same scene, the caches lose just as much. A record names one claim, so the managers can judge only the larger. Other hosts' caches shrink to their shares, and the claimant's own host's cache can lose everything. The finder saw that also under a quota, and beside another host's firm blocks.

An attempt had the managers drop a worker's whole want along with its hopeless claim. The caches then kept all 800 values. But a worker that waited for 500 blocks in a full pool was granted 0 of 100 claims of 4 blocks, in place of 64. So it was taken out.
A fix needs the record to say which part of the want is of large claims. `test_nobody_is_asked_for_room_for_claims_of_two_sizes_above_the_share` is expected to fail.
