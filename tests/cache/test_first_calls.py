"""A new keeper and its first user have joined without a slow device. Their first call has time for it."""

import threading

import pytest

from sharing import WAITS_FOR_HOLDERS, start_members

KEYS = [f"key-{number}" for number in range(64)]  # so each device has some of the hints
CALLS = {
    "get": lambda cache: cache.get_many(KEYS) == [b"kept"] * len(KEYS),
    "exists": lambda cache: all(cache.exists_many(KEYS)),
    "where": lambda cache: cache.where_many(KEYS) == [0] * len(KEYS),
    "set": lambda cache: all(cache.set_many((f"new-{key}", b"new") for key in KEYS)),
    "delete": lambda cache: all(cache.delete_many(KEYS)),
    "clear": lambda cache: cache.clear(),
}


@pytest.mark.parametrize("slow", [0, 1])
@pytest.mark.parametrize("call", CALLS)
def test_it_answers_as_a_later_one_would(configure, open_cache, call, slow):
    cluster = start_members(configure, hosts=2, devices=2, size="256MiB")
    holder = open_cache(cluster, 0, WAITS_FOR_HOLDERS, shared=True)
    assert all(holder.set(key, b"kept") for key in KEYS)
    cluster.devices[slow].pause()
    (waking := threading.Timer(2.5, cluster.devices[slow].resume)).start()
    try:
        assert CALLS[call](open_cache(cluster, 1, WAITS_FOR_HOLDERS, shared=True))
    finally:
        waking.join()
    if call == "set":
        assert holder.get_many(f"new-{key}" for key in KEYS) == [b"new"] * len(KEYS)
