# Small inserts took a large insert's victims

- **Found by** a model that tested the workers.
- **How it showed.** In a full pool, one thread claimed 100 blocks with an `evict` that took 3 ms, while another inserted single blocks. The large claim ended thousands of victims, and was refused at its timeout.
- **Cause.** The blocks of ended victims belonged to no call, so each small insert renewed them and evicted nothing.
- **Fix.** An insert that still lacks victims after another claim of its worker was granted *earmarks* the next ones. No other claim or refill counts or renews those.
- **Cost.** The first round's victims may still go to the others, which spares them their own, so the insert can take twice as long. Earmarking from the start would have cost every insert an allocation, and threads a victim too many now and then.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `KeepsItsVictimsFromItsWorkersQuickerClaims`, and `tests/room/test_evicting.py`.
