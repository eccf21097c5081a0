# Simulating a full pool, and checks that can fail

**The problem.** [The simulation](simulation.md) never dropped a claim, evicted, joined, waited, drained or removed a device, and it asked whether a refusal was true only at the end of a run.
Four planted bugs' tests also passed on unchanged code, since real seeds failed with the same words. [docs/verification.md](../tests/sim/README.md) says what is checked now.

## Choices

**A planted bug needs a control.** The seed that fails is run again on the build without the bug, and counts only if it passes there. Narrower texts would not do, because a bug and a real fault can break one promise in the same words.

**Refusals are judged from what the workers were told.** The oracle could have read the managers' figures, but would then have believed them. It keeps its own account of who may be pressed. If nobody may be,
a refusal fails the run when some device had the blocks free since before the call. It allows for the worker's own other claims, and waits until 2 s after any fault. That judged about 3 refusals a seed, and a bug that
asks only one device survived some hundreds of seeds. With a plot that has no fault, and in half of its runs no manager, it is caught at seed 36.

**Evicting at random does not reach renewal.** A reserve may hold 2% of a contested pool, which in most of the simulated pools is one block. A refill that hands out its blocks early survived some hundreds of seeds.
In a fifth of the seeds the devices now have 128 to 640 blocks, and every worker is a cache that fills them by leaps. Renewed blocks rose from 56 to 111 a seed, and that bug is caught at seed 11.

**A clone is made at the network.** The simulation cannot copy a C++ object with its coroutines. A cloned worker is a new one with the original's grant, whose first greeting on each channel is replaced by the original's.
That is all that the device sees of a copy. It leaves out claims and requests that both copies think are theirs, which the model has.

**A rolled-back device is not followed.** From the rollback on, the witness counts all its claims as lost, and asks only that no worker gets in. If no peer could have told it, the simulation wipes it and goes on.
In 1,000 seeds 304 copies found out and 47 could not have. A quiet scene, in which an agent has beaten twice since the copy, must find out.

**Rare bugs get an aimed fault.** The cleaner that cuts off a live acceptor had been dropped from the list, and survived five minutes on three cores when it was put back. It needs a chain of CASes that is cut short, and then a sender that
stalls for 3 s. One fault now does both, and it was caught at seed 1,361. A renewal that is redone twice needs a kill inside one CAS, which this simulation cannot do, so that bug is linked with the device's own test of kills.

## What it found

| Where | What went wrong |
|---|---|
| Quotas | With a device draining, a claim that fitted the quota was refused for it: 5 of 1,500 seeds |
| The agent | A restarted agent fenced another machine's live incarnation for silence after 1.4 s, or 15 ms after it had attached. That also let a worker have a take after a fence for silence |
| Shares | A waiting claim within its share was never granted on three devices. A joiner with one waiting claim at a time doubled only twice a second. A cache whose share was under one claim never paid its debt |

## Wrong guesses in the oracle

- A block is won once by each process at a time. A batch can answer after a fence, when a later tenancy of the same process has won the block again.
- A granted claim is held. One in a batch that a close ends has been released already.
- No two workers are given one slot. An older copy of a device names its tenancies again, harmlessly, since it lets no worker use them.
- An agent has a fresh mark 250 ms after a copy. The reply to that one beat can be lost with the device.
- Twins cost one fence for each boot. Finding them costs one, and each start of either agent may cost another.

## A test that was only slow

The test that kills a store at every instruction had been switched off under AddressSanitizer, where it took 205 s. Each step allocated a new image of the memory and compared it byte by byte.
With the buffers used again, and `memcmp`, it takes 15 s.
