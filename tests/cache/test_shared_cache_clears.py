"""What a shared cache's `clear` answers is true."""

import time

from harness import wait_until
from sharing import start_members


def test_an_idle_process_clears_within_the_default_timeout(configure, open_cache):
    cache = open_cache(start_members(configure, hosts=1), shared=True, timeout=1)
    wait_until(lambda: cache.set("key", b"value"))
    for _ in range(6):
        time.sleep(0.3)  # in which the library's thread falls asleep
        assert cache.clear()
