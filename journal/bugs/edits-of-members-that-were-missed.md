# Daemons missed edits of members

Found by a model that tested [the design](../edits-of-members.md) on the real programs. The tests are in `tests/cache/test_members.py` and `members_file_test.cc`.

| How it showed | Cause | Fix |
|---|---|---|
| A device whose log disk hung read one more edit of its file, and then none. A former member still read values 12 s later | One thread both read `cluster.toml` and synced `members.json` | Another thread saves a copy |
| A replaced device let a former member read, though every machine had had its end | None had had a file with that host before, so none saw a difference | In a later file, a `share_cache = false` that is spelled out ends the membership of a host that is new to the daemon |

- **Not chosen.** Taking any new host that is no member for an end. `host add` leaves the key out, so a manager that got that file late would expel a host that had joined since.
- **Cost.** A thread in each device and manager. If only managers got such an end, then `true` in a device's first file with that host does not undo it. `health` says what does.

## A machine that missed the member saw no end

- **How it showed.** A manager's last file was from before a host joined, or from its first end. The next end reached only that manager, and a replaced device let the host in.
- **Cause.** Only a difference was an edit.
- **Fix.** Each newer file that spells out `false` is an end, at that file's time. Daemons now watch the time as well as the text, since two ends can have the same text.
- **Not chosen.** Keeping in `members.json` whether `false` was spelled out. It mends the first end, but not a second.
- **Cost.** A second end is the same event as a `touch` of the first. So a machine that kept `false` after a readmission expels the member if its file is touched or edited. We prefer that to a stranger, and `health` names the host and the cure.
- **Test.** `test_a_second_end_binds_though_the_manager_that_gets_it_still_has_the_first`.

## The devices' upgrade expelled a member

- **How it showed.** Upgraded managers saw an end, and only devices of 0.5.0 saw `true` again. Once those were upgraded, the host was no member.
- **Cause.** An upgraded device has no `members.json`, so its first file looked like a replacement's old one, which must order nothing.
- **Fix.** A device's log is made when it first runs. A first file that is newer than that has replaced the one that the machine was set up with, so what it spells out is an edit. That also brings an end from under 0.5.0 into the policy.
- **Not chosen.** Trusting the first file of any device whose memory is from 0.5.0. One that was set up from an old file under 0.5.0 would then undo the end for good.
- **Limits.** An old file that was edited on such a device looks newer, [as any fresh copy does](a-fresh-copy-of-an-old-file-readmits-a-member.md). On a file system without birth times the first file is still no edit, so the runbook keeps its copy to the managers.
- **Test.** `test_a_devices_upgrade_lets_a_former_member_stay_only_if_it_was_let_in_again`, whose two cases are the fix and the option not chosen.
