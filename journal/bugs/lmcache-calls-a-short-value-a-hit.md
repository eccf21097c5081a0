# LMCache's connector called a short value a hit

- **Found by** a model that tried the manual's caveats on 0.5.0.
- **How it showed.** 100 bytes into a buffer of 200 gave `[True]`, and the rest kept its old bytes. An fp8 chunk would pass for a bf16 one that way.
- **Cause.** It was meant for serdes that store less than they estimate. But a connector cannot report a size, so nobody learns that the buffer is half filled.
- **Fix.** A value must fill its buffer exactly, as in the other plug-ins. Zeros in the tail would still be wrong KV.
- **Cost.** Such a serde always misses. LMCache's pull request 3796 says that its own adapters can reject those reads too.
- **Test.** `test_lmcache_sets_finds_gets_and_deletes` and `TestBetweenHosts.test_lmcache`, which asserted the old behaviour.
