# SGLang took a failed clear for a success

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** After a clear during a device's restart of 0.3 s, the same server loaded a page of the old weights.
- **Cause.** `Storage.clear` dropped the cache's False, and SGLang notices only an exception.
- **Fix.** It tries again for 10 s, and then raises `Unavailable`.
- **Cost.** SGLang's scheduler can wait that long in a clear.
- **Test.** `test_sglang_clears_again_after_a_failure_and_at_last_raises`.
