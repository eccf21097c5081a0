# With a namespace for each salt, LMCache's lookups stalled on a former member

- **Found by** a model, as a tester of 0.6.0. After `host unshare`, 21 tenants' lookups took 11 s.
- **Cause.** Each new salt opened a cache, which waited 2.2 s and raised. That kept all four threads busy.
- **Fix.** After one failure, the keys of salts that are not open miss at once, and one thread of its own tries again for them. Its first success ends that. The lookups now take 2.2 s, and the other salts of a batch keep their outcomes.
- **Cost.** The first batch of a new salt after the trouble has ended still misses.
- **Test.** `test_lmcache_has_no_new_tenant_wait_on_a_former_member`.
