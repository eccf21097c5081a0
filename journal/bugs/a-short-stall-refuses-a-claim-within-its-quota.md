# A short stall refused a claim within its quota

- **Found by** a model that audited the checks, and one that read the code.
- **How it showed.** Tests excused a refusal as `quota` whenever a device was late.
- **Cause.** The wait for a quota's parts gave up at any failed read, and at 50 ms of any device's silence.
- **Fix.** It goes on through a silence of up to 500 ms, within its 0.8 s.
- **Cost.** A refusal beside a device that has just died comes up to 500 ms later.
- **Test.** `src/client/worker/back/quota_wait_test.cc`, `ABrokenLinkDuringTheWaitForAMoveCostsOnlyTime`.
