# A close beside an insert waited out its timeout

**Found** by a model that tested 0.6.0. With one thread inserting in a full pool, about half of another's `close()` calls took 10 s, and the worker kept blocks meanwhile.

**Cause.** A claim that was under way ended after the close, and left its blocks as spare. A closed worker has no tick to release them, and the close waited for that.

**Fix.** The close sends the releases each time that it looks whether it is done.

**Test.** `tests/python/test_close_while_evicting.py`.
