# Putting the earlier `cluster.toml` back readmitted nobody

It ended when [membership became a command](../membership-by-command.md). The rest describes 0.5.1.

- **Found by** a model that tested [edits of members](../edits-of-members.md). It was a regression of those.
- **How it showed.** Under `tenure up`, `sed -i.bak` ended the memberships, and `mv` put the backup in place again. The file said `true`, but shared opens stayed `Unavailable`.
- **Cause.** A file with an earlier time is taken for a copy that lags.
- **Fix.** Under `up` all daemons read the operator's own file, which cannot lag. There each difference is an edit, made now.
- **Test.** `test_under_up_an_end_is_undone_by_putting_the_earlier_file_back`.

## On separate machines there is no fix

Take one earlier file, and copy it to a device with `scp -p`. In one history the operator has restored it in the admin folder, and means to readmit. In another it comes from `machines/` by mistake.
The device gets the same bytes with the same time, and no daemon reads the admin folder. So either both readmit or neither does, and we keep the host out. `health` does read that folder, and names the host and the cure.

- **Not chosen.** Remembering `false` when an old copy is passed over, so that a later `touch` readmits. Any later edit of that stale file, such as a new `memory_budget`, would then let the former member in.
- **Test.** `MembersFile.ExpectedToFailACopyThatIsPutBackWithItsOldTimeReadmits`.
