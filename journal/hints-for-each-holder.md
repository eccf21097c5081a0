# A hint for each holder

**Each holder has a hint of its own, which only it clears. Where there is no room, a flag sends askers to every member.**

## The problem

A key had one hint, and any member could replace or clear it. Its holder published it again only every hour. Models that tested 0.5.0 found five ways in which a value was held and yet missed:

| Way | Seen |
|---|---|
| A second host set the key, and then evicted it | 100 of 100 missed after 20 s |
| An asker's late clear met a new hint with the same bits | Within 11 sets |
| A device was added during a set | 174 to 271 of 512 |
| The holder was no member for 3 s, and askers cleared its hints | 50 of 50 |
| A bucket was full | 8% of a million |

## Options

Only the last was built. The others' figures are reckoned.

| Option | Verdict |
|---|---|
| Keepers read all their hints every few seconds | It mends every cause but a full bucket. But each load is logged: 64 idle hosts with 160,000 values each would write two million records a second |
| Whoever displaces a hint tells its holder, which watches it | A second copy is then watched for as long as it lasts, and a letter can be lost. In a full bucket, holders would push each other out for ever |
| A hint says that it has displaced another, and stays when its value goes | Every key that two hosts had set leaves one behind for hours. At 1,000 such sets a second, a small device's table is full in 17 minutes |
| **A hint for each holder, and flags** | Nothing is polled, no letter must arrive, and a value is not hidden even for a moment. Devices need no change |

A key gets at most four hints. Otherwise a prompt that 64 hosts set at once would flag 1,000 whole buckets, and nearly every batch of 256 misses would ask everybody.

The keeper also checks the hint of every new value. That covers a setter that dies, and one that goes by an old set of devices. Having the setter look at its grant again would not do, since it may hear later than its keeper.

## What it costs

- One more logged load for each shared set, by the keeper, in batches.
- A dead host's hints stay for up to three hours. A miss on one takes a second round trip, and `where_many` loads the roll of keepers beside the hints.
- A miss under a flag, or after a hinted holder has said "absent", asks every member. A paused one then costs a tenth of the timeout, once a second.
- While a pool is being upgraded, programs of 0.5.0 still replace and clear others' hints, and ignore flags.
