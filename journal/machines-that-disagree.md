# Machines that disagree

**Problem.** Version 0.2.0 trusted every machine's files. Small cases on loopback, each machine with a folder of its own, showed what that cost. Another pool's `policy.json` fenced live hosts.
A manager's own older disk lifted a ban. Managers with an earlier `cluster.toml` left a device unwatched, with `health` clean. Three drains at once lost one, though each command exited with 0.
None of this is on a claim's path, so each mend is the simplest that refuses what disagrees or names it. `tests/device/test_drift.py` has the cases, which failed on 0.2.0.

## A name for the pool

The name must be the same on every manager, exist for a pool of 0.2.0 with no step by its operator, and outlast a rotation of keys.

| Where it could live | Why not |
|---|---|
| `cluster.toml` | Daemons of 0.2.0 refuse an unknown key, so it could be added only after the upgrade, and then on every machine |
| Drawn by the first manager, and kept on the devices | After a power loss no device has it, and that is when the disks are believed |
| A hash of the managers' key | A rotation would disown every disk |
| A file beside the keys | Copying one pool's folder over another's leaves the old file, together with the old policy |
| **That hash, which a rotation writes into the unused generation of the new `managers.key`** | Chosen. No format changes, and a key never travels without its name |

The handshake carries no name. It proves a key that only this pool has, and whoever copies the keys would copy a name too.

A wrong guess: the name also went into each device's memory, and managers refused a device with another. That broke the documented case in which every daemon restarts with new keys and
claims survive. A device that admits the key is this pool's, so the stamp was taken out again. Another: setting a foreign file aside is harmless. If it was the *key* that was foreign, the next
start would have set the manager's new, empty file over the real one. It now takes back a file that has its name.

## An old disk

Counters order changes only within one unbroken history. If the devices and the disks are all empty at once, as when a volume is not mounted after a reboot, they start again from 1, and the old disk's 2 wins.

| Way out | Why not |
|---|---|
| Start the counters from the clock | 24 bits last 194 days in seconds. In minutes, a few quick changes outrun them |
| Ignore a disk whenever a device has the policy | The returning disk has the only copy of the earlier bans |
| A new era at each cold start, in which the later era wins | Two managers can begin two eras at once. An inherited setting of the second would then beat a change made in the first |
| **A founding only when the policy is empty** | Chosen. A rival founding has nothing in it to win with |

A backup that stands in for a disk has the same founding, so that needs the leap of 256 that was already made for a wiped device. It is now made at every cold start too.
What is left: the disk that the backup stood in for can repeat one old fence, and foundings are ordered by the devices' clocks.

**A wrong guess: that `founded` could always be written last.** New memory then held a founding's settings under the name 0, and looked like a copy from before foundings. A manager
with an older disk of the *same* founding read it in that state, and raised its own outdated quota above the current one. The simulation showed a host one block past its quota (seeds 54581 and 96270),
which looked like a fault of the shares. An unban could have come back in the same way.

| Way out | Verdict |
|---|---|
| Take memory that admits nobody to be of the reader's founding | No: an earlier founding's disk that got there first would win by its counters |
| Write the founding first, if the memory is blank | Not enough. A test that overlaps two disks at every half round trip showed the other disk's settings landing just before or after the name |
| Make every write of a setting take a turn | No: commands that change different heads would queue, each with a read of the whole policy |
| **Take turns only while the memory admits nobody, and name the founding in the first turn that has a setting** | Chosen. One more word, and no more round trips |

Two more faults of this kind came from reading the code. "A rival founding has nothing in it to win with" held only until the loser had merged a setting, so an empty policy now drops its founding once a device serves.
And the records were read before the header that says whose they are, so a device that was admitted in between passed for a survivor with no bans. The header is now read on both sides.

What is left needs two true foundings: a party that lacks the later one's last change, and reaches only the earlier one's device, raises what it has. No order of writes helps, since it cannot know what it lacks.

## Drains, suspensions and weights

Drains were bits of one setting, so of two changes with one counter the larger mask won. Each device now has its own setting. A suspension was one time for all devices, by the first one's clock.
Taking the latest clock would have kept a dead host's blocks for an hour longer on a device that lags by an hour, so each device has its own end too.

Weights stay in `cluster.toml`. As policy they would need a new command and a word for each head in the devices' memory, and an edit of the file, which is how users set them, has no counter to merge by.
Each manager's notices carry a digest of its devices, managers and weights, and `health` compares it with its own folder's. That one comparison also finds a missed device and a manager that was taken out.

## A stalled device

Settling reads every device before it writes, and a stalled one took the channel's whole second each time. A fence needs two settlings, so `--timeout 2s` fenced nowhere. There was a short limit for a device
that seemed down, but it was asked before any request was waiting, so it rarely applied.

A fixed short limit would starve a device that is merely far away. Now the others go on 150 ms after the last answer, and the request stays on its link. If that link has had a reply by the next settling,
the device is slow and not stalled, and is waited for in full. With one of three devices paused, a wiped one granted again after 0.24 to 0.27 s, the same as with none paused (three tries each, on a busy machine).

## Large packets

Beats are small, so a host behind a link that drops jumbo frames stayed live while every write timed out. Counting workers' timeouts would name the symptom only, and only after users had met it.
Each daemon's notices now include 16 KiB every 5 s, as an answer to no question, which a device of 0.2.0 also reads and refuses. Two losses in a row, each followed by a small notice that arrives, are reported.
It does not test the way back: a large reply would have to be a load, and every load goes into the access log.
