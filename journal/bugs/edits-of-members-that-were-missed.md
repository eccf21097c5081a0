# Daemons missed edits of members

Found by a model that tested [the design](../edits-of-members.md) on the real programs. The tests are in `tests/cache/test_members.py` and `members_file_test.cc`.

| How it showed | Cause | Fix |
|---|---|---|
| A device whose log disk hung read one more edit of its file, and then none. A former member still read values 12 s later | One thread both read `cluster.toml` and synced `members.json` | Another thread saves a copy |
| A replaced device let a former member read, though every machine had had its end | None had had a file with that host before, so none saw a difference | In a later file, a `share_cache = false` that is spelled out ends the membership of a host that is new to the daemon |

- **Not chosen.** Taking any new host that is no member for an end. `host add` leaves the key out, so a manager that got that file late would expel a host that had joined since.
- **Cost.** A thread in each device and manager. If only managers got such an end, then `true` in a device's first file with that host does not undo it. `health` says what does.

## Still open

Each has an expected failure in `members_file_test.cc`.

- **A machine whose last file is from before a known host joined sees no end.** It matters only if no device that had the member gets the end. Taking every spelled-out `false` in a newer file for an end would let a `touch` of an old file expel a member. A fix needs `members.json` to tell an absent key from `false`, and was not built.
- **The devices' upgrade expels a member that was let in again.** Upgraded managers saw its end, and only devices of 0.5.0 saw `true`. An upgraded device has no `members.json`, so its first file looks like a replacement's old one, which must order nothing. The runbook has the managers get the file before the devices restart, and `health` names the host and the cure.
