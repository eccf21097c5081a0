# A fresh copy of an old `cluster.toml` readmits a former member (open)

- **Found by** the model that put [edits of members](../edits-of-members.md) into the policy, by reasoning.
- **How it shows.** A membership is ended, and the earlier file is then copied over the device's with a plain `cp`. The host can set shared values again.
- **Cause.** The copy has the same bytes and as fresh a time as the documented edit that readmits the host.
- **No fix was tried.** No daemon can tell the two apart. A number in the file that must rise would, but the edit that 0.5.0 documents would stop working.
- **Test.** The expected failure is `test_an_old_file_that_is_copied_over_a_newer_one_readmits_nobody`. It does not cover a membership that ended under 0.5.0, nor a copy that ends one.
