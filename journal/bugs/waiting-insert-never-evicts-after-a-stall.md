# An insert that waited never evicted again after a stall

- **Found by** a model that tested the fixes.
- **How it showed.** `claim(20, wait=True, evict=...)` began while the device with the oldest victims stalled for 1.5 s. It waited out its 10 s in a healthy pool, and was refused with 1,021 victims left. So did 0.3.0.
- **Cause.** It asked again only if it could evict at that moment, and after three late victims it could not.
- **Fix.** It asks again unless `evict` has run out.
- **Cost.** None.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `LetsAnInsertThatWaitsEvictAgainOnceItAnswers`.
