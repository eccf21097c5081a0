# The policy is merged, not agreed

**Problem.** An acknowledged ban or quota must outlive any one process, disk or device, with no leader and no network between managers.

**Options.** A file on the managers' disks alone leaves a device unable to check a ban in the same step as an attach. The devices alone forget
everything when the only one is wiped. A replicated log needs a majority, which one device and two managers cannot always give. So each
setting is a word whose larger value wins, on every device and every manager's disk, and anyone with the managers' key may merge them.

One routine, `Replicas::settle`, serves managers and commands: read all, write what is missing, and repeat until nothing is. A command is
that routine with an edit between two runs. There is no separate recovery code: a manager finishing a ban that missed a device runs what the
command ran. `tenure ban` took 101 ms in the median, which is the managers' polling interval: the command has no address for them, so it asks
for the disk through a word on a device.

Taking the larger word was the easy part. Four things were not.

**Counters after a wipe.** A change reaches device 0 and manager A's disk, while device 1 is away. A stops, device 0 is wiped and seeded from
device 1, and the next change takes the same counter or a lower one. It is acknowledged; then A returns and overrides it.

| Way out | Why not |
|---|---|
| Counters from the clock | 24 bits of minutes leave ties, and safety would rest on a clock |
| Disks save only what all devices have | Sound, but while one device is dead for a week, no ban reaches any disk |
| A new device always waits for every manager | One dead manager would keep a replaced device out of service |
| **Counters leap by 256 when a device is seeded from a survivor** | Chosen. Past 256 changes to one setting, [the floors decide](bugs/unspread-changes-override-a-later-one.md) |

**A fence is an event, not a state.** "Fence head 3 when device 1 returns" must not hit the host's next incarnation on device 0. The order is a
counter that merges like any setting, and on each device the first to bring it ties it by CAS to the incarnation there. Fencing first and
recording only on a miss looked cheaper, but a manager could then spread the order to a device before the command had marked it as done there.
So every fence is an order.

That was still wrong. The simulator (seed 595) had a device return with an *earlier* order under the same counter, and the command took it for
its own and reported success with the host still live. Ordering again whenever the tie is older than what the command first sees there would
fence twice if a manager had been quicker. The command now goes by the age of that device's last fence: any since it began will do.

**A ban is read on both sides of the heads.** It is read before them, so that whoever attached before it is seen. But in seed 96210 the ban was lifted and the host
attached between the two loads, and a command fenced that new incarnation. The other order would miss hosts, so a party that is about to fence for a ban reads the bans once more.

**A survivor must be in the pool.** A device that was removed still runs, and still admits hosts, but no change waits for it. In seed 73708 a command that had begun before the removal seeded a wiped
device from it, and a revoked key attached. A device that drains now vouches for nothing. Leaving out only those marked as removed would miss one that went away between its drain and its removal.
The price is that a new device needs every manager if all others drain. Letting only managers admit would also cover a device that never heard of its removal, but `tenure fence` could then not finish on a wiped device with no manager.

**Shares.** Rounding each device's part down loses blocks: a quota of 10 on three devices would be 9. Largest remainders add up, but a part can
grow when the quota falls. D'Hondt's method adds up and is monotone in both the
quota and the number of devices; a property test checks that. Parts alone do not hold the total: see [a quota over several devices](quota-shares.md).

**Key floors have no counter.** With one, a later revocation of a lower generation would bring keys back to life.
