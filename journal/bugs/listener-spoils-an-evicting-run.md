# After a release request, a contiguous insert evicted everything

- **Found by** a model that tested the recorded histories.
- **How it showed.** The defragmenter had asked a worker for blocks. Its next run of 600 ended all 128 claims, of which 76 were needed, and was refused.
- **Cause.** Victims that a request names are released at once. Until the device answered they counted as still in use, so the run never looked clear.
- **Fix.** Blocks that are leaving count as given up.
- **Cost.** None.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `SoIsOneBesideAReserveRequestsSharesAndHopelessClaims`.
