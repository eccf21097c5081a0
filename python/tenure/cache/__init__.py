"""Values by key, in the pool, for all processes of one host, or of all that share their caches.

with tenure.cache.Cache(namespace="llama-70b") as cache:
    cache.set("prefix-9f2c", array)
    cache.get_into("prefix-9f2c", array)
"""

from __future__ import annotations

import os
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from tenure import _native
from tenure._types import Buffer, StrPath
from tenure.cache import _options

__all__ = ["Cache", "NamespaceStats", "Stats"]

Key = str | bytes

# A wheel has no `tenure` program, so this very package runs the keeper where the agent cannot.
_IMPORT_PATH = Path(__file__).absolute().parents[2]
_RUN = """import runpy, sys
sys.path.insert(0, sys.argv.pop(1))
runpy.run_module("tenure.cache", run_name="__main__")"""
_native.set_keeper_command([*map(os.fsencode, [sys.executable or "", "-P", "-c", _RUN, str(_IMPORT_PATH)])])


class NamespaceStats(NamedTuple):
    """What one namespace has on this host. The counts are of all the host's processes, and outlast them."""

    values: int
    bytes: int
    coldest_s: float  # since the last use of the value that has been idle longest
    hits: int
    misses: int
    evictions: int


class Stats(NamedTuple):
    """Of the host's whole cache, except for `capacity` and `namespace`, which are this namespace's."""

    values: int
    value_bytes: int
    claimed_bytes: int
    capacity: int
    hits: int
    misses: int
    evictions: int
    keeper_pid: int
    namespace: NamespaceStats


class Cache:
    """Values by key, shared by all processes of one host. Any number of threads may use it.

    Once it is open, only a bad argument raises. A fence, a refusal, or a device or keeper that is out of
    reach makes gets miss and sets fail. After a set that failed, no process gets the earlier value.

    `directory`, `head` and `socket` find the agent, as for `tenure.connect`. `capacity` is the most bytes
    that the namespace may hold while this one is open. `timeout` is how many seconds a call waits for any
    one answer. Numbers may also be text, as the commands take it: "64GiB", "500ms".

    With `shared`, every host that the operator has made a member of the pool-wide cache hits what any of them
    has set. A key must then name its value's contents.
    """

    def __init__(
        self,
        directory: StrPath | None = None,
        head: int | str | None = None,
        *,
        namespace: Key = "default",
        capacity: int | str | None = None,
        socket: StrPath | None = None,
        timeout: float | str = 1.0,
        shared: bool | str = False,
    ) -> None:
        self._cache: _native.Cache | None = _native.Cache(
            _options.path("directory", directory),
            None if head is None else _options.integer("head", head),
            _options.path("socket", socket),
            namespace,
            None if capacity is None else _options.size("capacity", capacity),
            _options.seconds("timeout", timeout),
            _options.flag("shared", shared),
        )
        self._shared_memory: list[memoryview] = []

    def buffer(self, size: int) -> memoryview:
        """New zeros, which a device on this machine copies to and from directly."""
        self._open()
        return _native.new_buffer(size)

    def share_memory(self, fd: int, buffer: Buffer) -> None:
        """The same for a shared mapping of that file on tmpfs, which must stay open while this cache is."""
        self._open()
        self._shared_memory.append(_native.share_memory(fd, buffer))

    def set(self, key: Key, value: Buffer) -> bool:
        """Stores a contiguous buffer, or a list of them end to end. True once the whole host can get it."""
        return self._open().set_many([key], [value], b"", b"", None)[0]

    def get(self, key: Key) -> bytes | None:
        return self._open().get(key)

    def get_into(self, key: Key, buffer: Buffer) -> int | None:
        """Fills the start of `buffer`, and returns the value's size. A miss may leave zeros in it."""
        return self._open().get_many_into([key], [buffer], False, None)[0]

    def exists(self, key: Key) -> bool:
        """This does not count as a use of the value."""
        return self._open().exists_many([key])[0]

    def touch(self, key: Key) -> bool:
        """Whether it is there. This counts as a use, so it puts off the value's eviction."""
        return self._open().touch_many([key])[0]

    def delete(self, key: Key) -> bool | None:
        """Whether it was there. None if the host's index, or a shared value's holder, is out of reach."""
        return self._open().delete_many([key])[0]

    __contains__ = exists

    def set_many(
        self,
        items: Mapping[Any, Buffer] | Iterable[tuple[Key, Buffer]],
        *,
        group: Key = b"",
        after: Key = b"",
    ) -> list[bool]:
        """A batch lies on one device as far as there is room. So do all batches of one `group`, which is the
        last key by default, and the first group that comes `after` it.
        """
        pairs = list(items.items() if isinstance(items, Mapping) else items)
        return self._open().set_many(
            [key for key, _ in pairs], [value for _, value in pairs], group, after, None
        )

    def get_many(self, keys: Iterable[Key]) -> list[bytes | None]:
        return self._open().get_many(_listed(keys))

    def get_many_into(
        self, keys: Iterable[Key], buffers: Iterable[Buffer], *, exact: bool = False
    ) -> list[int | None]:
        """A value too large for its buffer is a ValueError. With `exact`, any other size is a miss."""
        return self._open().get_many_into(_listed(keys), list(buffers), exact, None)

    def set_prefix(self, keys: Iterable[Key], values: Iterable[Buffer], *, before: Iterable[Key] = ()) -> int:
        """Stores a prompt's pages, given first to last, and returns how many leading ones it stored.

        No page is of use without all those before it, so the prompt is evicted from its end, and kept on one
        device. `before` are the keys of its earlier pages, if the call begins midway.
        """
        return _leading(self._set_pages(keys, values, before))

    def get_prefix_into(
        self, keys: Iterable[Key], buffers: Iterable[Buffer], *, before: Iterable[Key] = ()
    ) -> int:
        """How many leading pages it loaded. Each must fill its buffer. The later buffers may change too."""
        return _leading(self._get_pages(keys, buffers, before))

    def exists_many(self, keys: Iterable[Key]) -> list[bool]:
        return self._open().exists_many(_listed(keys))

    def touch_many(self, keys: Iterable[Key]) -> list[bool]:
        return self._open().touch_many(_listed(keys))

    def where_many(self, keys: Iterable[Key]) -> list[int | None]:
        """For routers: the head that probably holds each value. This does not count as a use."""
        return self._open().where_many(_listed(keys))

    def delete_many(self, keys: Iterable[Key]) -> list[bool | None]:
        return self._open().delete_many(_listed(keys))

    def count_misses(self, count: int) -> None:
        """Only gets are counted. This adds those that were not made, because a lookup found nothing."""
        if count:
            self._open().count_misses(count)

    def clear(self) -> bool:
        """Deletes every value in this namespace. False if some may be left."""
        return self._open().clear()

    def stats(self) -> Stats | None:
        """None if the keeper is out of reach."""
        fields = self._open().stats()
        return Stats._make([*fields[:-1], NamespaceStats(*fields[-1])]) if fields else None

    def close(self) -> None:
        """The values stay. The process's slot is given up with its last cache."""
        self._cache = None
        self._shared_memory.clear()

    def __enter__(self) -> Cache:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _set_pages(
        self,
        keys: Iterable[Key],
        values: Iterable[Buffer],
        before: Iterable[Key],
        group: Key = b"",
        after: Key = b"",
    ) -> list[bool]:
        return self._open().set_many(_listed(keys), list(values), group, after, _listed(before))

    def _get_pages(self, keys: Iterable[Key], buffers: Iterable[Buffer], before: Iterable[Key]) -> list[bool]:
        sizes = self._open().get_many_into(_listed(keys), list(buffers), True, _listed(before))
        return [size is not None for size in sizes]

    def _open(self) -> _native.Cache:
        if (cache := self._cache) is None:
            raise ValueError("the cache is closed")
        return cache


def _leading(outcomes: list[bool]) -> int:
    return [*outcomes, False].index(False)


def _listed(keys: Iterable[Key]) -> list[Key]:
    if isinstance(keys, str | bytes):
        raise TypeError("this call takes a list of keys, not one key")
    return list(keys)
