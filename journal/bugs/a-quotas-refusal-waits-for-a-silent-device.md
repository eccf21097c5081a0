# A refusal for quota waits for a device that has just fallen silent (open)

- **Found by** `refusals-are-prompt`, in the long history with seed 25. Two claims of a host at its quota began within 3 ms of a device's pause. They were refused after 1.14 s, net of stalls, where 1 s is allowed.
- **Cause.** Before it refuses for a quota, a worker reads the quota from its home device, or from all to see whether the parts can move. `QuotaWait` waits for those readings until the link is taken for dead, which takes a second. Later claims avoid the device, which is late by then.
  The history does not show which reading it was. A unit test repeats the first on the simulated clock, with 1.05 s.
- **Why it is open.** It costs one slow answer, and no wrong one. A time limit on the first reading looks safe, since the devices then judge the claim. One on the others would keep a quota's parts from ever moving on a very slow link. Neither was tried.
- **Test.** `QuotaWait.ADeviceThatFallsSilentAsItIsAskedToConfirmDelaysNoRefusalByASecond` expects the failure.
