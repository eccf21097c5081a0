# After a reclaim, a take names a block that another host holds

- **Found by** a model that tested room and refusals.
- **How it showed.** A host was cut off and reclaimed. Another claimed its blocks, and then the first one's take named one. Each access through it was `Fenced`.
- **Cause.** A take goes by a lease of 1 s, and the sweep does not wait for that.
- **Fix.** **Open; none was tried.** The device could leave a fenced incarnation's words off its list for a second, unless the fence was for silence or a reboot. It would need the time of each fence, and not only the last, and should spare hosts that have no reserve.
- **Cost.** None.
- **Test.** `tests/cluster/test_known_bugs.py`, expected to fail.
