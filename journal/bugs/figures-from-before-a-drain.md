# Figures from before a drain emptied a cache

`test_a_cache_on_a_draining_device_is_not_evicted_in_vain` failed in half of its runs under a sanitizer, with up to 113 victims of 128. It looked like a chance failure, and the first guess was a debt to a share.

**Cause:** while it had figures, a worker took the granting devices from those alone. For the 100 ms until the manager had seen the drain, every insert ended three victims at a glance, though the worker's own survey showed the drain.

**Fix:** a device grants only if neither source says that it drains. And once a device has refused to renew an insert's victims, the insert goes by the facts and takes no second glance.
