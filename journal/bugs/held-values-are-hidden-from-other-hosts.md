# Values that a member held were hidden from the others for up to an hour

- **Found by** models that tested the cache, the connectors and the operator's tools of 0.5.0.
- **How it showed.** Other hosts missed after a second copy's eviction, a late miss, a `device add` during a set, a short lapse of the holder's membership, and in a full bucket. The fixing model added a setter that is killed just before it publishes.
- **Cause.** A key had one hint, which anybody could replace or clear, and nothing told its holder.
- **Fix.** [A hint for each holder](../hints-for-each-holder.md), which also has the options and the cost.
- **Test.** `tests/cache/test_shared_cache_hints.py`. All of it fails on 0.5.0.
