# The history check miscounted a half recorded batch

- **How it showed.** Seed 27 of the long history broke `batches-count-releases`. Its worker was killed after it had recorded three of a batch's four outcomes.
- **Cause.** The check took the batch to be the calls that had an outcome, so a count of four seemed one too many. The product was right.
- **Fix.** A batch is all of its calls, which are recorded before it is made. That is stricter too: a count of three used to pass there.
- **Test.** The story `miscounts_and_dies_while_it_records_that`, whose good and bad forms were both misjudged before.
