"""A get leaves no other value's bytes in its caller's buffer, whether it hits or misses."""

import pytest

from harness import BLOCK
from keepers import LARGE, READERS, freeze
from values import spawn_user


@pytest.mark.parametrize("then", [None, b"short"], ids=["misses", "finds a shorter value"])
def test_a_get_whose_place_is_reused_for_another_namespace(configure, open_cache, then):
    cluster = configure(hosts=1, size=f"{2 * LARGE + BLOCK}B").start()
    cache, other = open_cache(cluster), open_cache(cluster, namespace="other")
    assert cache.set("first", b"A" * LARGE) and cache.set("key", b"A" * LARGE)
    reader = spawn_user(cluster)
    reader.execute(f"buffers = [bytearray({LARGE}), bytearray({LARGE})]")
    freeze(cluster, reader, "cache.get_many_into(['first', 'key'], buffers)", READERS)
    assert other.set("secret", b"B" * 2 * LARGE)
    assert then is None or cache.set("key", then)
    reader.resume()
    assert reader.finish() == [None, then and len(then)]
    assert reader.execute("result = [buffer.count(b'B') for buffer in buffers]") == [0, 0]
