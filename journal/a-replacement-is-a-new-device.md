# A server with other memory, at another address, is a new device

**The problem.** `device move` gave a device's block numbers to a server at another address. That is safe only once the old server has stopped, and
[one that is out of reach cannot be stopped](bugs/two-servers-for-one-device.md). Three couriers narrowed the window: managers that dialled former addresses, agents that carried sealed news, and
[a file beside the log](bugs/second-pool-on-a-rebooted-old-server.md). Three expected failures remained, each with two holders for a block number, and each with a proof that nothing could be done.

**What the proofs assumed.** That the successor reuses the numbers. It has none of the old claims, so nothing needs that. With fresh numbers the old server need not be stopped.
A trial on the programs of 0.5.1 replaced a pool's only device by `device add` and `device remove --force`, with one manager and with three. The old server went on granting, and no number had two holders.
That trial is now `test_an_old_server_that_never_hears_of_its_removal_grants_only_its_own_numbers`.

## Options

| Option | Verdict |
|---|---|
| A fourth courier | The proofs cover every courier |
| Leases from the managers or from other devices | Claims would need a manager, or a dead device could stop a live one |
| Keep `move --from`, which stops the old server first, and drop only `--force` | A manager with an old disk still revived the old server after a reboot. And a server that runs can be drained, which keeps the cached values that a move lost |
| Fresh numbers at every reboot | It would end two servers at one address too, but 64 indexes would last weeks |
| Found a pool only on command | It closes the empty disk and not the old one, and a small pool would wait for a person after a power cut |
| **Add and remove** | Chosen. No new mechanism, and the command, two couriers and the file go |

## What it took besides

- **Only live devices count towards 128 TiB.** Otherwise a device of 8 TiB could be replaced 15 times. Numbers now run to 64 × 2^26 = 2^32, which still fits the 32 bits that the cache's index has for one.
  Four places took the pool's size for the highest number: raw loads, permits, the agents' lists of holdings and `--range`. `test_the_highest_block_numbers_work_everywhere` runs past block 4.1 billion.
- **`tenure up` used a forced move** when an address had been edited while the cluster was down. Using up an index for a port that was taken would be absurd, and `up` keeps each device's memory at one path, so no other server can have any.
  It now names the server that has that memory, as a server names itself: under the next author, with no counter.
- **A move that is unfinished at the upgrade** is a name that no server has. The daemons still honour it, so the spare never serves. The way out is the same two commands. The test interrupts the real command of 0.5.1.

## Wrong guesses

- That half of `former_servers.*` served only moves. Only its messages did. A wrong address still needs the bans brought to the right server, and a spare that runs a copied folder has the old server's name,
  so only the look at the former address keeps it out.
- That replacing a device always has room to add first. A pool at 128 TiB must remove first, and if that is its only device, the new server must take the old address.

## What it costs, and what is left

- Each replacement at another address uses one of 64 indexes, and `cluster.toml` is copied twice. Agents no longer call each device every 5 s.
- A server that is removed by force serves whoever still reaches it, from numbers that are its own. No host tells it any more, but a host that reaches another device leaves it.
- Two servers can still pass for one device: at one address, or at a changed one if the managers have lost the disks that knew of the first. Both are expected failures in `quorum_test.cc`.
- A server that an earlier move left behind has the same numbers as its successor, and has lost two of the three couriers. The changelog says to disable it.
