# Edits of members go into the policy

0.6.0 [replaced this design](membership-by-command.md).

**Problem.** Each device knew the shared cache's members from its own `cluster.toml` alone. A replacement that was set up from an old copy let a former member read, set and clear everything.
The policy reaches every device before it serves, but it merges by counters, and an edit by hand has none. Users of 0.5.0 were told to edit the file, so that has to go on working, both ways.

| Option | Verdict |
|---|---|
| A command that ends a membership | Whoever edits the file, as documented, keeps the hole |
| Any file that lacks a member ends it | A file from before it joined would expel it |
| A number in the file that must rise to readmit | Safe against every old file, but setting `share_cache` back to `true` would no longer work |
| The file with the latest time decides | A plain `cp` or `scp` gives the old file the latest time |
| Raise the head's `key_floor`, as a removal does | The host would lose its key and its private blocks too |
| Record what a running daemon sees change | Misses stop, edit, start, and a restart right after the copy |
| **Record each difference from the file that this machine last had** | Chosen. A new disk has no last file, and a disk that goes back takes both with it |

Devices and managers keep that in `members.json`. An edit becomes one word for the head: the holder, the file's time, and the outcome. The larger word wins, so nothing waits for a quorum, and a machine that
gets an edit late does not undo a later one. The word can only shut out. A device still admits nobody whom its own file lacks, so a wrong clock cannot let in anyone whom 0.5.0 kept out.

The words lie in the unused part of the memory's annex, and under a key at the top of `policy.json` that 0.5.0 passes over, so neither has a new version.

**Cost.** Each reading of a device's policy loads 8 KiB more, beside 40, and there is a feature bit.

**What no design of this kind can do.**

- An old file that is copied, with a fresh time, over the newer one on a machine that keeps its disk is byte for byte the edit that undoes the change. It is taken for that, and if it ends a membership it now does so on every device.
- An edit that no device or manager of this release has seen is not in the policy: one that was made only in the admin folder, or under 0.5.0 if no later file spells it out. `health` names a device whose file still has such a member.
- If every machine that saw the end has been replaced from old files, then `true` is no difference anywhere. The host stays out, and `health` says to copy `false` and then `true`.
- A copy that is [put back with its old time](bugs/a-restored-file-readmits-nobody.md) is taken for one that lags.

Testing brought [more rules](bugs/edits-of-members-that-were-missed.md).

**Tests.** `tests/cache/test_members.py` and `src/control/pool/members_file_test.cc`.
