# A drain that is ended costs a floor some values

- **Found by** a model, in [the independent check](../independent-check-of-0.6.0.md). It is open.
- **Promise.** A host that is asked for up to 128 blocks gives up the values of a floor last.
- **Steps.** Four members fill a pool of 768 MiB with a flood of values of 256 KiB to 1 MiB. Another namespace holds about 630 values, or 50 MiB, under a floor of 100 MiB. Drain one or two hosts, end each drain within a second by `tenure quota HOST none`, and count 5 s later. There is no fault.
- **How it showed.** 4 of 40 rounds lost 4 to 45 of those values. Before the last fixes, 2 of 21 lost 6 and 9. The drains reported nothing as dropped. Full pools with other faults and no leaving host lost none that a fence or a crash did not explain.
- **Likely cause, not confirmed.** The heirs are far above their shares, and give the room back in small requests. Their logs say `evicting 11 whole blocks, since moving values has not freed them in 46 ms`, and often `in 0 ms`. So `Shedder::release_gaps` pays with whole blocks at once when it cannot begin to pack, and a whole block takes the floor's values with it. The machine was crowded, which may matter.
- **Script.** None. It came from random runs, too late to cut down.
