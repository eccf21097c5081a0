# A clear of one tenant emptied another

**Found** by a model as a tester, who hashed two million of LMCache's salts. One name's limit also evicted the other's values.

**Cause.** A shared namespace was known by 40 bits of its name's hash.

**Fix.** Each host notes which name owns an id, and gives a second name an alias. See [Telling apart two names with one id](../names-that-collide.md).

**Test.** `tests/cache/test_namespace_names.py`, `NamesWithOneId.*`.
