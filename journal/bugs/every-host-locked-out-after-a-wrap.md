# Every host was locked out after a wrap, with no manager

Found by the simulation in the narrow build: 10 of 1,144 seeds, from 224, broke promise 4 in the scene in which every host keeps rebooting.

The device refuses an attach that would reuse the low bits of an unswept incarnation, and only an attached agent can sweep. Since sweeps wait for [a take's lease](take-gives-anothers-block-after-reclaim.md),
a host could use up its four incarnations within one lease. Once all hosts had, nobody was left to sweep until a manager came. With 15 bits that takes 32,768 attaches of each host with no sweep between them.

The device now admits the last incarnation of a wrap only when the head's leases have ended, so that it can sweep as soon as it has attached. That one attach may wait 1.1 s.
The test is `Lease.KeepsOutTheLastIncarnationOfAWrapUntilThatCanSweep`, beside the narrow simulation.
