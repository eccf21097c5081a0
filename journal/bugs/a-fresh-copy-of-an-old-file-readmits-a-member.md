# A fresh copy of an old `cluster.toml` readmits a former member (open)

- **Found by** the model that put [edits of members](../edits-of-members.md) into the policy, by reasoning.
- **How it shows.** A membership is ended, and the earlier file is then copied over the device's with a plain `cp`. The host can set shared values again.
- **Cause.** The copy has the same bytes and as fresh a time as the documented edit that readmits the host.
- **Test.** The expected failure is `test_an_old_file_that_is_copied_over_a_newer_one_readmits_nobody`. It does not cover a copy that ends a membership.

## Why there is no fix

The manual of 0.5.0 makes a host a member by two steps: set `share_cache = true` in the admin folder, and copy the file to the devices. That has to go on working. Let file A have the host as a member, and B be A with `false`.

| History | The admin folder | A device that has B gets |
|---|---|---|
| The operator sets `true` again, and copies the file | A | A, stamped with the present |
| The operator copies a backup of A | B | A, stamped with the present |

The two differ only in the admin folder. No daemon reads that, and no command need run there. So every daemon has the same inputs in both, and whatever keeps the host out in the second keeps it out in the first.

| Way out | Why it fails |
|---|---|
| Refuse a text that the daemon has had before | The edit by hand gives that very text |
| Ask for a command, or for a number in the file that must rise | The two steps of 0.5.0 have neither |
| Have the managers agree first | Those steps give them no file |
| Have the end rewrite the file, so that A never comes back by an edit | The end is an edit by hand too, and a daemon can rewrite only its own copy |

`health` does read the admin folder, and names a device that admits a host which that folder does not.
