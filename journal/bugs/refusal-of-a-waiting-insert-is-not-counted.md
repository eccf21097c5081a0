# The metrics missed the refusal of a waiting insert

- **Found by** the long history: seed 26 broke `metrics-count-calls`, with 19 refusals where the worker had had 20.
- **How it showed.** An insert that waited was refused just as its device stalled, and `tenure_worker_refusals_total` did not rise.
- **Cause.** Such an insert ends with its latest refusal, also if its last round times out. The claimer counts the outcomes of rounds, and leaves out timeouts and the refusals of rounds that go on.
- **Fix.** The insert counts the refusal that it answers in a timeout's place.
- **Cost.** None.
- **Test.** `worker_test`, `Insert.ThatWaitsEndsWithItsLatestRefusalThoughTheDeviceHasStalledSince`. It takes the place of a test on real processes that slept for a fixed time, and that passed with the fix.
