# A refusal for quota waited for a device that had just fallen silent

- **Found by** `refusals-are-prompt`, in the long history with seed 25. Two claims of a host at its quota began within 3 ms of a device's pause. They were refused after 1.14 s, net of stalls, where 1 s is allowed.
- **Cause.** Before it refuses for a quota, a worker reads the quota from its home device, or from all to see whether the parts can move. `QuotaWait` waited for those readings until the link was taken for dead, which takes a second. Later claims avoid the device, which is late by then.
  The history does not show which reading it was. A unit test repeats the first on the simulated clock, with 1.05 s.
- **Fix.** A reading is given up if its device is silent once the wait's 0.8 s are over. The confirming one is given up after half of that, since the devices must then still judge the claim.
- **Not chosen.** A plain time limit would also cut off the readings of a link that is only slow. Silence is judged against the link's own pace, up to 0.5 s.
- **Tests.** In `quota_wait_test.cc`: two for a device that falls silent, which failed before, and one for a slow link.
