"""A prompt's pages, the cache's calls as coroutines, and a namespace for each of LMCache's salts."""

import asyncio
import inspect
import os
import select
import subprocess
import sys
import threading
from contextlib import closing, suppress

import pytest

import tenure.aio
from fixtures import PATIENT
from tenure.cache import Cache
from tenure.plugins.lmcache import Connector
from values import KIB, MIB, forks, spawn_user, value_of

PAGE = 512 * KIB


def pages(keys):
    return [value_of(key, PAGE) for key in keys]


def test_a_prefix_is_loaded_up_to_its_first_miss(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    keys, buffers = [*"abcd"], [bytearray(PAGE) for _ in range(4)]
    assert cache.get_prefix_into(keys, buffers) == 0
    assert cache.set_prefix(keys, pages(keys)) == 4
    assert cache.get_prefix_into(keys, buffers) == 4 and buffers == pages(keys)
    cache.delete("c")
    assert cache.get_prefix_into(keys, buffers) == 2
    for size in (PAGE - 1, PAGE + 1):
        assert cache.get_prefix_into(keys[:2], [bytearray(PAGE), bytearray(size)]) == 1
    assert (cache.set_prefix([], []), cache.get_prefix_into([], [])) == (0, 0)
    for bad in ({"keys": ["x", "y"]}, {"keys": ["x"], "before": ["k" * 1025]}):
        with pytest.raises(ValueError):
            cache.set_prefix(values=[b"page"], **bad)
    assert "x" not in cache


@pytest.mark.parametrize("way", ["whole", "in two sets", "after a get"])
def test_a_prompt_is_evicted_from_its_end(one_cluster, open_cache, way):
    cache = open_cache(one_cluster, capacity=2 * MIB)
    keys = [*"abcd"]
    if way == "whole":
        assert cache.set_prefix(keys, pages(keys)) == 4
    elif way == "in two sets":
        assert cache.set_prefix(keys[:2], pages("ab")) == 2
        assert cache.set("other", bytes(PAGE))
        assert cache.set_prefix(keys[2:], pages("cd"), before=keys[:2]) == 2
    else:
        assert all(cache.set(key, page) for key, page in zip(keys, pages(keys), strict=True))
        assert cache.get_prefix_into(keys[2:], [bytearray(PAGE), bytearray(PAGE)], before=keys[:2]) == 2
    for left in (3, 2, 1):
        assert cache.set(f"other {left}", bytes(PAGE))
        assert cache.exists_many(keys) == [True] * left + [False] * (4 - left)


def test_the_asyncio_cache_has_every_call_and_option():
    calls = {name for name in vars(Cache) if not name.startswith("_")} - {"buffer", "share_memory"}
    assert all(inspect.iscoroutinefunction(getattr(tenure.aio.Cache, name)) for name in calls)
    ours, theirs = (inspect.signature(each).parameters.values() for each in (tenure.aio.Cache, Cache))
    assert [(each.name, each.default) for each in ours] == [(each.name, each.default) for each in theirs]


def test_the_asyncio_cache_has_the_same_values(one_cluster, open_cache):
    plain = open_cache(one_cluster, namespace="aio")

    async def use():
        async with tenure.aio.Cache(one_cluster.dir, 0, namespace="aio", timeout=PATIENT) as cache:
            assert all(await asyncio.gather(*(cache.set(str(n), bytes([n])) for n in range(40))))
            assert await cache.get("7") == plain.get("7") == b"\7"
            assert await cache.get_prefix_into(["1", "no"], [cache.buffer(1), bytearray(1)]) == 1
            with pytest.raises(ValueError, match="1024"):
                await cache.get("k" * 1025)
        with pytest.raises(ValueError, match="closed"):
            await cache.get("7")
        with pytest.raises(ValueError, match="capacity"):
            await tenure.aio.Cache(one_cluster.dir, 0, capacity="much")

    asyncio.run(use())


def test_a_cancelled_call_ends_before_its_caller_goes_on(one_cluster, open_cache):
    assert open_cache(one_cluster).set("key", b"value")
    begun, go, buffer = threading.Event(), threading.Event(), bytearray(5)

    def keys():
        begun.set()
        go.wait()
        yield "key"

    async def use():
        async with tenure.aio.Cache(one_cluster.dir, 0, timeout=PATIENT) as cache:
            call = asyncio.create_task(cache.get_many_into(keys(), [buffer]))
            await asyncio.to_thread(begun.wait)
            for _ in range(10):
                call.cancel()
                await asyncio.sleep(0)
            was_over = call.done()
            go.set()
            await asyncio.wait([call])
            assert (was_over, call.cancelled(), buffer) == (False, True, b"value")

    asyncio.run(use())


def test_an_await_lets_go_of_its_buffer(one_cluster, open_cache):
    assert open_cache(one_cluster).set("key", b"value")

    async def use():
        async with tenure.aio.Cache(one_cluster.dir, 0, timeout=PATIENT) as cache:
            for key in ["key", "k" * 1025] * 300:
                buffer = bytearray(8)
                with suppress(ValueError):
                    await cache.get_into(key, memoryview(buffer))
                buffer.clear()  # a BufferError while there is a view

    asyncio.run(use())


def test_no_awaited_get_waits_behind_sets(one_cluster, open_cache):
    assert open_cache(one_cluster).set("key", b"value")
    go = threading.Event()

    def late_items():
        go.wait()
        yield from ()

    async def use():
        async with tenure.aio.Cache(one_cluster.dir, 0, timeout=PATIENT) as cache:
            sets = asyncio.gather(*(cache.set_many(late_items()) for _ in range(40)))
            get = asyncio.create_task(cache.get("key"))
            done, _ = await asyncio.wait([get], timeout=PATIENT)
            go.set()
            await sets
            assert done and get.result() == b"value"

    asyncio.run(use())


def test_awaited_calls_outlive_the_main_thread(one_cluster, open_cache):
    cache = open_cache(one_cluster)
    program = f"""
import asyncio, threading, tenure.aio
cache = tenure.aio.Cache({str(one_cluster.dir)!r}, 0, timeout={PATIENT})
assert asyncio.run(cache.set("first", b"value"))
def serve():
    threading.main_thread().join()
    asyncio.run(cache.set("second", b"value"))
threading.Thread(target=serve).start()
"""
    subprocess.run(
        [sys.executable, "-c", program], check=True, env=os.environ | {"PYTHONPATH": ":".join(sys.path)}
    )
    assert cache.get("second") == b"value"


@forks
@pytest.mark.parametrize(
    "at_the_fork",
    [
        "cache._opening.acquire()",  # as a thread has that is opening it
        "asyncio.run(cache.set('first', b'')); os.getpid = lambda same=os.getpid(): same",
    ],
    ids=["opening", "with the same pid"],
)
def test_a_forked_child_can_await_calls(one_cluster, open_cache, at_the_fork):
    cache = open_cache(one_cluster)
    assert spawn_user(one_cluster).execute(f"""
import asyncio, signal, tenure.aio
cache = tenure.aio.Cache({str(one_cluster.dir)!r}, 0, timeout={PATIENT})
{at_the_fork}
if os.fork() == 0:
    signal.alarm(50)
    os._exit(not asyncio.run(cache.set("key", b"value")))
result = os.wait()[1] == 0
""")
    assert cache.get("key") == b"value"


def test_lmcache_can_give_each_salt_a_namespace(one_cluster, open_cache):
    plain, alice, bob = (open_cache(one_cluster, namespace=f"rev{end}") for end in ("", "/alice", "/bob"))
    ends = ["1f@alice", "2f", "3f@bob@x1-YQ", "4f@alice", "5f@@x1-YQ"]
    keys = [*(f"model@00000000@0@{'0' * 62}{end}" for end in ends), f"model@00000000@{'0' * 64}@bob"]
    values, loaded = [bytes([n]) for n in range(6)], [bytearray(1) for _ in keys]
    options = {"directory": one_cluster.dir, "head": 0, "timeout": PATIENT}

    def outcome(_):
        assert select.select([connector.event_fd()], [], [], 60)[0]
        return connector.drain_completions()[0][1::2]

    with closing(Connector(namespace="rev", namespace_per_salt="true", **options)) as connector:
        assert outcome(connector.submit_batch_set(keys, values)) == (True, None)
        assert [cache.stats().namespace.values for cache in (plain, alice, bob)] == [2, 2, 2]
        assert outcome(connector.submit_batch_get(keys, loaded)) == (True, [True] * 6) and loaded == values
        assert alice.clear() and outcome(connector.submit_batch_delete(keys[5:])) == (True, [True])
        assert outcome(connector.submit_batch_exists(keys)) == (True, [False, True, True, False, True, False])
