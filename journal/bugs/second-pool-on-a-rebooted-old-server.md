# An empty manager founded a second pool on an old server

- **Found by** a model that tested the operator's tools.
- **How it showed.** After `device move --from`, the old server rebooted, and the lone manager was replaced with no disk and a `cluster.toml` from before the move. The old server then served the hosts that had its address, so block numbers had two holders.
- **Cause.** Only the server's memory and the manager's disk knew of the move. With both gone, the two looked like a new pool.
- **Fix.** A server that a move has left unnamed writes the sealed news beside its log, and new memory begins unnamed. A manager learns of that by the usual merge, `health` names it, and `device move --force` is the way back.
- **Not chosen.** With the setting alone, and not its founding, a manager with an old disk would have taken it for an earlier founding's, and raised the old name above it. A mark that only the device sees needs a new way out, since a forced move from an empty disk has a lower counter.
- **Failed first.** New memory began with the move's founding and counter, and [an old disk lifted a ban](old-disk-lifts-a-ban-after-a-move-back.md).
- **Cost.** One synced file for each move. The log's thread writes it within 10 ms or so, since a disk that hangs must not keep a server from stopping. So a power cut in that moment, or a failed disk, loses it.
- **Test.** `test_an_empty_manager_founds_no_second_pool_on_an_old_server_that_has_rebooted`.

## What cannot be fixed

A server that was off during `device move --force` never hears of the move, and one that loses its disk forgets it. Take two histories. In one, a pool's only device loses power, and its only manager its disk.
In the other, the device is also moved meanwhile, and the manager's replacement gets the earlier file. Both machines then have the same bytes in both histories, and neither has the new server's address.
The first pool must come back by itself, since its data can be recomputed. So the second does too. Three managers avoid it, unless all of them lose their disks.

The expected failure is `test_an_empty_manager_founds_no_second_pool_on_a_server_that_was_off_when_it_was_forced_out`.

**Closed in 0.6.0:** [a replacement has its own block numbers](../a-replacement-is-a-new-device.md), so the second pool shares none with the first. The file is gone.
