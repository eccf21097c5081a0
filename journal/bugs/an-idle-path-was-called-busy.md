# An idle path was called busy

**Symptom.** Short histories on busy cores broke `healthy-hosts-served`: a read or a write with a timeout of 3 s, even of 64 bytes, was refused as `busy`.
Runs that passed had up to 50 such refusals of accesses with 0.5 s, which the check does not judge.

**Causes.** A worker learns its path's pace from the answers that come while others wait in line.

1. A long access also waits there for the device to book it. The few bytes of small accesses that were answered meanwhile were taken for all that the path can carry.
   On an idle path with a round trip of 50 ms, 9 calls in 300 were refused, though only 15 had more than 8 bytes.
2. Only the slowest sample was left out, so a second stall was evidence enough. After three stalls of 250 ms, 10 of 16 writes with a timeout of 3 s were refused on a path that needed no time for them.

**Fix.** A wait for a booking is not measured. And until an access has missed or been refused, one sample gives at most an eighth of the evidence that is needed, or 5 ms.
`bulk_channel_test.cc` has a test for each, on the simulated clock.

**The check** excused a timeout by a second of stalls during the call. A refusal comes at once, so that never applied to one, however starved its worker was.
It now looks for that second in the half timeout before the refusal, and leaves the longest stall out, as the forecast does. A first version counted that one too, and so excused what the forecast rules out.

**Runs.** The short history with managers that forget ran in all four builds, three to five at once on four cores. Before the fix 6 of 36 runs failed, all in this way. After it none of 40 did, judged by the check as it was before.
The one with inserts and copies passed 35 times before, and 30 after.

**The cost under a true overload is not known.** The simulated overloads pass unchanged. On four shared cores, the phase `double` of `bytes/overload.toml` had a goodput of 0.56, 0.57 and 0.72 GB/s before,
and 0.52, 1.22 and 0.32 after, which is mostly noise.
