# After a reclaim, a take names a block that another host holds

- **Found by** a model that tested room and refusals.
- **How it showed.** A host was cut off and reclaimed. Another claimed its blocks, and then the first one's take named one. Each access through it was `Fenced`.
- **Cause.** A take goes by a lease of 1 s, and the sweep did not wait for that.
- **Fix.** The device records each incarnation's lease in its memory. Until that ends, it leaves the incarnation's words off the sweepers' list, and a CAS that would free one misses. The lease begins with the load that the library already made, so workers and sweepers of 0.3.0 are covered too.
- **Not chosen.** Waiting after every fence would delay hosts that have no reserve. One lease for each head would never end for a host that keeps rebooting. Exempting fences for silence or a reboot would be wrong after the timeout is lowered, and for a cloned disk.
- **Cost.** A host whose worker has a reserve, or has just looked at its standing to evict or to wait for its quota, is swept up to 1.1 s later, and `extent reclaim` waits for that. A crashed host's lease is over before its fence. Each load of a worker pays one comparison.
- **What it does not cover.** A device that has lost its memory. A host that is cut off then still has all its claims on the lost memory, and its takes are more of those.
- **Tests.** `Lease` in `leases_test.cc`; `cut_off_and_reclaimed` in `test_reserves.py`; the rule `sweep_awaits_lease` in `model/reserve.pml`, whose check no longer excuses a fenced taker.
