# On an older SGLang, one adapter loaded another's pages

- **Found by** a model that tested the cache.
- **How it showed.** Two adapters with the same tokens had the same key. The docs only warned.
- **Cause.** A backend sees only SGLang's key, which hashed the tokens alone until `get_storage_hash_str` came.
- **Fix.** The plug-in refuses an SGLang that has `get_hash_str` and lacks that function, unless `no_adapters_or_salts` is true. The server's arguments cannot decide this, since any request may bring a salt. Keys now also name which kind of SGLang made them, its version, and a pool's `dcp_rank` and `dcp_size`, which were in no key.
- **Cost.** Such servers need an upgrade or the option. Pages that earlier versions stored miss, as an adapter's may lie under the base model's key.
- **Test.** `tests/cache/test_plugins.py`, `test_sglang_refuses_keys_that_ignore_adapters_unless_there_are_none` and the next.
