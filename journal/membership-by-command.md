# Membership of the shared cache changes by command

**Problem.** 0.5.1 [inferred edits](edits-of-members.md) of `share_cache` from the times of each machine's `cluster.toml`. An old file that was copied over a newer one readmitted a former member, and some real readmissions went unseen.
Three expected failures showed it. The earlier entry proves that no such design can do better, but the proof assumes that an edit by hand must readmit. We dropped that one assumption.

**Rule.** `host share` and `host unshare` change a word of the policy through the quorum. Files only seed it, and their seeds have fixed ranks: `true`, then `false`, then every command. Merging is still taking the larger, so neither order nor time matters.

## Where the word lies

| Option | Verdict |
|---|---|
| A `Setting` in a new region of the annex, as first planned | A manager of 0.5.1 would answer that it has saved a change which it never read, so the quorum would be void until the last one is upgraded. An old device would ignore `unshare`. A `Setting` also has no room for the holder above its counter |
| Refuse the commands until all is upgraded | Managers' answers carry no version, and an urgent end would have to wait |
| **The word of 0.5.1, with commands ranked above every time** | Chosen. Its 47 bits of milliseconds reach the year 6429, and we take the half above the year 4199. Old managers save it, old devices obey its ends, no old edit outranks it, and there is nothing to migrate |

Its cost is that the word is no `Setting`, so a command and a merge across foundings convert it.

## What a seed may do

| Question | Choice | Why |
|---|---|---|
| Does an edit of 0.5.1 count as a command? | No | Most members were let in by an edit, and setting `false` would then do nothing for them |
| Does a manager's `true` seed? | No | It never admitted anybody, so it may be years old. An upgrade would have let former members in |
| Does a manager's `false` seed? | Unless its `members.json` has it too | The first draft ranked every `false` above the old edits. A host that had been readmitted on the devices alone would have been expelled by the upgrade |
| And a device's old `false`? | Always | That device has been refusing the host, so it is the safe reading |
| Does a missing line end a membership? | No, but `health` fails | A file from before the host joined would expel it |
| Do the commands edit `cluster.toml`? | No | A `false` that `unshare` wrote would spread to every machine, and would have to be taken back from each after `share` |
| Does `host add` still copy "all are members"? | Only if the policy has ended none | The file alone no longer shows that the operator has left some out |

**What is left.** A stale `false` expels a member that no command has touched, and `health` names the cure. If every copy of the policy is lost, the files seed it again, just as bans are forgotten.

**Cost.** A device checks one word in place of a list and a word. `members_file.cc`, the second thread of `ConfigWatch` and every use of a file's time are gone. They are in commit `b028f475`.

**Tests.** `tests/cache/test_members.py`, which runs 0.5.1's daemons beside these, and `src/control/pool/seeds_test.cc`.
