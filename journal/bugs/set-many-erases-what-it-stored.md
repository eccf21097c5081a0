# `set_many` said True for a value that it then erased

- **Found by** a model that checked earlier reports.
- **How it showed.** A failed item, and then a good one with the same key, left nothing.
- **Cause.** The keys of failed items were erased after the whole batch.
- **Fix.** Only a key's last item decides. Items that are to be set again after a lack of memory do not count as stored until then.
- **Cost.** None.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_failed_item_does_not_erase_a_later_one_with_its_key`.
