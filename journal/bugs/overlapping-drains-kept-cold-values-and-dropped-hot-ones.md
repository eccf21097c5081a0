# Overlapping drains kept the cold values and dropped the hot ones

- **Found by** a model that tested the [wait for a host's drain](heirs-evicted-for-a-devices-drain.md), which caused it.
- **How it showed.** Two hosts had 480 values each on one device, and the other device had room for 544. That device and the host with the older values were drained together. 456 to 480 cold values stayed, and only 64 to 88 hot ones, in 6 runs of 6.
- **Cause.** While the heir's moves waited, it gave the free room to whatever it was offered. The wait took for granted that the drained host would leave room, but its blocks lay on the drained device too. The moves then chose their victims only among the blocks on that device.
- **Fix.** Moves that have waited so, and then find no room for 2 s, take as many of the cache's coldest blocks as have yet to move, and evict those of them that lie on serving devices. The finder's script then kept all 480 hot values and 64 cold ones, twice.
- **Not chosen, and not built.** One block at a time would cost 2 s for each. Doing this in every drain would change what a lone drain evicts, and other hosts may take the room that it makes. For that reason it is done once, and not at a quota.
- **Cost.** It may evict cold blocks for which other hosts would yet have made room. A device's drain that begins over 5 s after the last offer still evicts only among its own blocks.
- **Test.** `test_inherited_values_make_room_for_hotter_ones_on_a_drained_device`.
- **What the fix trades.** A model then ran it beside a worker that claims every free block. The heir freed 50 cold blocks, that worker took most, and hot ones went too. 136 to 192 of 960 values stayed, against 504 to 512 before, but 104 to 160 hot ones, against 24 to 40. The fix was kept, since it is better beside a cache or nobody.
