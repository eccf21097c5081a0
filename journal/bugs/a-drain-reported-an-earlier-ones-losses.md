# A device's drain reported an earlier drain's losses

- **Found by** a model that tested the change which keeps a drain's counts over a keeper's restart.
- **How it showed.** A drain that began as a keeper restarted said that it had dropped 144 values, and had dropped none.
- **Cause.** The command reports the rise of each keeper's count. It found no count to start from, and the next keeper then published the old one.
- **Fix.** A keeper leaves its count to the next only while it has blocks to move.
- **Cost.** If a keeper restarts after its part of a drain, and before the command has ended, its drops are not reported.
- **Test.** `test_a_drain_that_begins_between_two_keepers_reports_no_earlier_drains_losses`.
