# The metrics miss the refusal of a waiting insert

**Open.** Found by the long history: seed 26 broke `metrics-count-calls`, with 19 refusals where the worker had had 20.

An insert that waits ends with its latest refusal, also if its last round times out. The claimer counts the outcomes of rounds, and leaves out the refusals of those that go on.
So it counts none for that call. Only the metric is wrong. No fix has been tried: the insert should count the refusal that it puts in the timeout's place.

The test is `test_the_metrics_count_the_refusal_of_a_waiting_insert_that_ends_in_a_stall`, which is expected to fail.
