"""`tenure.aio.Cache`."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import threading
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Concatenate, ParamSpec, TypeVar

from tenure import cache
from tenure._threads import Threads, call_in_forked_children
from tenure._types import Buffer, StrPath

_P = ParamSpec("_P")
_T = TypeVar("_T")


@functools.cache
def _threads(of_changes: bool) -> Threads:
    """In the loop's executor a call might wait behind the program's own work. Changes may wait for the keeper
    or for other hosts, and no get must wait behind them.
    """
    return Threads(16, "tenure-cache")


async def _to_its_end(call: Callable[[], _T], *, changes: bool) -> _T:
    job = _threads(changes).submit(call)
    try:
        result: _T = await asyncio.wrap_future(job)
        return result
    except asyncio.CancelledError:
        while not job.cancel() and not job.done():
            with contextlib.suppress(Exception, asyncio.CancelledError):
                await asyncio.wrap_future(job)
        raise


def _awaited(
    method: Callable[Concatenate[cache.Cache, _P], _T], *, changes: bool = False
) -> Callable[Concatenate[Cache, _P], Coroutine[Any, Any, _T]]:
    @functools.wraps(method)
    async def call(self: Cache, /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        given = [(arguments, options)]
        del arguments, options
        try:
            return await _to_its_end(
                lambda: method(self.blocking, *given[0][0], **given[0][1]), changes=changes
            )
        finally:
            given.clear()  # a cancelled job, or an exception, would keep the buffers

    return call


class Cache:
    """`tenure.cache.Cache` with calls to await. It is opened by `async with`, `await` or its first call.

    A cancelled call that has begun first runs to its end, so the caller's buffers are never in use once the
    `await` is over. The process makes up to 16 sets, deletes and clears at once, and 16 other calls.
    """

    def __init__(
        self,
        directory: StrPath | None = None,
        head: int | str | None = None,
        *,
        namespace: cache.Key = "default",
        capacity: int | str | None = None,
        socket: StrPath | None = None,
        timeout: float | str = 1.0,
        shared: bool | str = False,
    ) -> None:
        self._open: Callable[[], cache.Cache] = lambda: cache.Cache(
            directory,
            head,
            namespace=namespace,
            capacity=capacity,
            socket=socket,
            timeout=timeout,
            shared=shared,
        )
        self._opening = threading.Lock()
        self._opened: cache.Cache | None = None
        self._is_closed = False
        call_in_forked_children(self._forget_parent)

    @property
    def blocking(self) -> cache.Cache:
        """The same cache, for other threads. This opens it if need be."""
        if self._opened is not None:
            return self._opened
        with self._opening:
            if self._is_closed:
                raise ValueError("the cache is closed")
            self._opened = self._opened or self._open()
            return self._opened

    def buffer(self, size: int) -> memoryview:
        return self.blocking.buffer(size)

    def share_memory(self, fd: int, buffer: Buffer) -> None:
        self.blocking.share_memory(fd, buffer)

    set = _awaited(cache.Cache.set, changes=True)
    get = _awaited(cache.Cache.get)
    get_into = _awaited(cache.Cache.get_into)
    exists = _awaited(cache.Cache.exists)
    touch = _awaited(cache.Cache.touch)
    delete = _awaited(cache.Cache.delete, changes=True)
    set_many = _awaited(cache.Cache.set_many, changes=True)
    get_many = _awaited(cache.Cache.get_many)
    get_many_into = _awaited(cache.Cache.get_many_into)
    set_prefix = _awaited(cache.Cache.set_prefix, changes=True)
    get_prefix_into = _awaited(cache.Cache.get_prefix_into)
    exists_many = _awaited(cache.Cache.exists_many)
    touch_many = _awaited(cache.Cache.touch_many)
    where_many = _awaited(cache.Cache.where_many)
    delete_many = _awaited(cache.Cache.delete_many, changes=True)
    count_misses = _awaited(cache.Cache.count_misses)
    clear = _awaited(cache.Cache.clear, changes=True)
    stats = _awaited(cache.Cache.stats, changes=True)  # which also waits for the keeper

    async def close(self) -> None:
        """The values stay. Calls that have begun go on, and the others raise ValueError."""

        def close() -> None:
            with self._opening:
                self._is_closed = True
                if self._opened is not None:
                    self._opened.close()

        await asyncio.shield(_to_its_end(close, changes=False))

    def _forget_parent(self) -> None:
        self._opening = threading.Lock()

    def __await__(self) -> Generator[Any, None, Cache]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Cache:
        await _to_its_end(lambda: self.blocking, changes=False)
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
