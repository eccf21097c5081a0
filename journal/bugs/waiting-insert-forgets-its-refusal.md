# An insert that waited forgot that it had been refused

- **Found by** a model that tested the clients.
- **How it showed.** `claim(wait=True, evict=...)` was refused for 1.2 s, and then the device stalled. At its timeout it raised `Unavailable`, where a claim with no `evict` raises its latest `Refused`, as 0.3.0 did for both.
- **Cause.** Since [such an insert asks again as it waits](waiting-insert-never-evicts.md), each round is a new order, which knows nothing of earlier refusals.
- **Fix.** The insert keeps each waiting claim's latest refusal, and answers with that when its time is up.
- **Cost.** None.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `ThatWaitsEndsWithItsLatestRefusalThoughTheDeviceHasStalledSince`.
