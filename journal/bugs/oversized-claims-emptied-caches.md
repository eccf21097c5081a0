# Claims that could never be granted emptied caches

- **Found by** a model that recorded a pool under load. 0.5.0 has it too.
- **How it showed.** On a device of 512 blocks with 112 free, a worker asked for 2,048 and then 1,024, again and again. Nothing was granted. Its host's cache lost all 50 values, and another host's 240 of 750. One size with `evict` did the same.
- **Cause.** The managers drop a worker's standing claim if it is hopeless. But every claim also counts in the worker's pace, and a smaller refused one in its want, which nobody judges. So the pool seemed full.
- **Fix.** A claim that is larger than every device's capacity counts in neither, and does not stand.
- **Cost.** None that is known. Such a claim is still refused, or waits.
- **Test.** `test_nobody_is_asked_for_room_for_claims_above_a_device_or_a_share`, and the tester's script with and without `evict`.

## Sizes that fit a device, but not the share

With 500 and 400 blocks in the same scene, the caches lost just as much. A record names one claim, so the managers could judge only the larger. The finder saw that also under a quota, and beside another host's firm blocks.

- **First attempt.** The managers dropped a worker's whole want along with its hopeless claim. The caches kept all 800 values. But a worker that waited for 500 blocks in a full pool was granted 0 of 100 claims of 4 blocks, in place of 64.
- **Not built.** The worker could judge by its own share, but it has figures only after its want has made room short. Leaving every large refused claim out of the want would starve one that fits behind one that does not.
- **Fix.** If all of a worker's latest claims were large, and it has let go of nothing for a second, its record names the smallest. Where no claim of its stands, the managers judge that one too, and count at most that much as its want. Any small claim leaves the want as it was.
- **Result.** The caches keep all 800 values with two sizes, once or repeated, with `evict`, with `claim_many([400, 400])`, and with a probe that halves from 512 until it is granted 64. So they do with claims that fit only a draining or dead device, which a tester of the first fix had found.
- **Cost.** A flag in the record, which managers of 0.5.0 ignore. Workers of 0.5.0 do not set it. A worker whose large claims have had no grant for a second wants only one of them, unless one that could be granted stands.

## Hopeless claims between small ones

A worker that also claims 16 blocks or fewer, or releases, still wants what its hopeless claims add up to. With claims of 500, 400 and 1, the caches were left with 0 of 50 and 510 of 750 values. The first attempt covered this, and starved the small claims.
A fix seemed to need a second want in the record, whose 32 bytes are used up. It did not: [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md) replaces the flag.
