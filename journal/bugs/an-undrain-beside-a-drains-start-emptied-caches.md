# An undrain beside a drain's start emptied the caches

- **Found by** a model that tested the cache.
- **How it showed.** With the commands some tens of ms apart, every value on the device was evicted, in a pool that was 95% free.
- **Cause.** The drain posted its request after the undrain had retracted them all. On a device that does not drain, it read as an operator's request for that range.
- **Fix.** A drain's request says so, in a byte that was 0, and workers pass it over while the device grants claims. Workers of 0.5.0 ignore the byte.
- **Cost.** None: the same load was made before.
- **Test.** `test_a_drains_request_that_an_undrain_overtakes_asks_for_nothing`.
