# A worker was stranded by a moment of other memory

**Found by** the model that tested recorded histories.

**How it showed.** A worker's claims raised `Fenced` with no fence, its blocks leaked, and every later claim timed out, while `health` was clean. There were three triggers:

- `cluster.toml` briefly named a second server that admitted nobody. Version 0.3.0 lost the claims then, but rejoined.
- The device ran for a moment on other memory at its own address. Version 0.3.0 has this too.
- A restored device issued an incarnation's number again. So has 0.3.0.

**Cause.** A worker gives a tenancy up when it meets other memory, and waits for a new ticket. The agent could resume the same incarnation, so none came.

**Fix.** The worker tells its agent which tenancy it has lost, and repeats that at each grant. If that tenancy still stands, the agent fences the slot, sweeps it and opens another epoch.
Besides, an agent sends its workers to a new address only once memory there admits hosts, so the first trigger costs no claim at all.

**Cost.** One more message on the agent's socket. It takes both the library and the agent at 0.4.0.

**Tests.** `test_a_worker_that_met_other_memory_for_a_moment_rejoins_and_leaks_nothing`, and two in `lost_past_test.cc`.
