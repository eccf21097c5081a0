# An insert stopped half way through the devices

**Found** by the simulation, in one seed of 8,000: a claim of one block with `evict` was refused while the other of two devices had 22 free.

**Cause.** A refusal 134 ms earlier had left the worker a ceiling of three more blocks. The insert fitted under that, and asked the full device first. Meanwhile a plain claim of 8 blocks began, which ignores the ceiling but counts against it.
The insert judged the ceiling again before its second device, and gave up. So it would have evicted beside free room, and its refusal set a new ceiling on the word of one device.

**Wrong guess.** That the worker's claim of a run, at the same instant, had taken the candidates. A print of the ceiling in `Claimer::refuse` showed otherwise.

**Fix.** The ceiling decides only whether an insert begins to look for free blocks. The test is in `ceiling_test.cc`.

**What lost.** Having the check excuse it, as it excuses an eviction on news that is a second old. The wrong ceiling would have stayed.
