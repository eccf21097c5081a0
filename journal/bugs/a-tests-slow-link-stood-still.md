# A test's slow link stood still

- **How it showed.** A get of `test_gets_that_share_a_slow_link_hit_as_long_as_it_moves` missed once, under TSan on busy cores.
- **Cause.** The test's. Its proxy runs in the process of its 32 getters, whose timeout was 1 s. Beside 20 to 80 busy loops on two cores it failed in 4 of 4 runs, and the proxy passed no reply on any bulk connection for 0.7 to 1 s. A get rightly misses at once when the keeper's probe has waited half a timeout, and gives up when its own link has been still for a whole one. Both were seen.
- **A wrong lead.** The manager had logged that the device did not answer. It does so in runs that pass too, since the proxy closes first.
- **Fix.** The timeout is 5 s, and the link so slow that the gets need more than twice that. They begin together, and the test now asserts that they outlast the timeout. It passed beside 20, 40 and 60 loops.
- **Its like.** Four tests in `test_cache_faults.py` needed calls with a timeout of 1 s to succeed where that was not their point.
