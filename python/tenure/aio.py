"""The worker's and the cache's calls for asyncio.

    async with await tenure.aio.connect() as worker, await worker.claim(blocks=4) as claim:
        await claim.write(0, b"hello")

A cancelled claim is released, and a cancelled accept leaves its offer for the next. A cancelled read or write
first runs to its end or its timeout, so that the caller's buffer is never in use once the `await` is over.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import functools
import threading
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Any, TypeAlias, TypeVar, cast

from tenure import _native
from tenure._native import DEFAULT_TIMEOUT, CallEnd, Completions
from tenure._types import Buffer, StrPath
from tenure.cache._aio import Cache
from tenure.errors import Error, Unavailable
from tenure.permit import Permit

__all__ = ["Cache", "Claim", "Reserve", "Worker", "connect"]

_T = TypeVar("_T")
# An ordinary function, which runs on the event loop's thread.
_Evict: TypeAlias = "Callable[[], Claim | _native.Claim | None] | None"


class _Calls:
    """The calls that one event loop has under way. The loop owns this, by way of its reader."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.completions = Completions()
        self.futures: dict[int, CallEnd] = {}
        self._fileno = self.completions.fileno()
        loop.add_reader(self._fileno, self._finish)

    def _finish(self) -> None:
        # Tasks go on inside drain(). One that runs the loop again could not enter this reader a second time.
        asyncio.get_running_loop().add_reader(self._fileno, self._finish)
        self.completions.drain(self.futures)

    def end_of(self, serial: int) -> CallEnd:
        future = self.futures[serial] = CallEnd(loop=asyncio.get_running_loop())
        return future


# Weak both ways, so that a loop which is dropped takes its calls with it.
_calls: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref[_Calls]] = (
    weakref.WeakKeyDictionary()
)


def _current_calls() -> _Calls:
    loop = asyncio.get_running_loop()
    known = _calls.get(loop)
    calls = known() if known else None
    if calls is None:
        calls = _Calls(loop)
        _calls[loop] = weakref.ref(calls)
    return calls


async def _call(start: Callable[[Completions], int | list[Any]], *, sees_end: bool = False) -> Any:
    """With `sees_end`, a cancelled caller goes on only once the call is over: its buffer or offer is free."""
    calls = _current_calls()
    started = start(calls.completions)
    box = started if isinstance(started, list) else await _wait(calls, started, sees_end)
    try:
        if isinstance(box[0], BaseException):
            raise box[0]
        return box[0]  # pop() allocates, and so could fail a call that has succeeded
    finally:
        box.clear()  # kept in this frame, an exception would form a cycle that holds the caller's claims


async def _wait(calls: _Calls, serial: int, sees_end: bool) -> list[Any]:
    try:
        return await calls.end_of(serial)
    except asyncio.CancelledError:
        calls.completions.stop(serial)
        while sees_end and calls.completions.is_under_way(serial):
            with contextlib.suppress(asyncio.CancelledError):
                (await calls.end_of(serial)).clear()  # which puts an accepted claim back
        calls.futures.pop(serial, None)  # it would keep this task alive
        raise


async def _on_own_thread(call: Callable[[], _T]) -> _T:
    """In the loop's executor it might wait behind the program's own work, past its timeout."""
    future: concurrent.futures.Future[_T] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()  # so that it goes on if its caller is cancelled

    def run() -> None:
        try:
            future.set_result(call())
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run, name="tenure").start()
    except RuntimeError:  # the process is at its limit of threads, and a close must still release its blocks
        run()
    return await asyncio.wrap_future(future)


class _Memory:
    """Reads and writes of a claim, by offset, or of a worker, by address."""

    blocking: _native.Claim | _native.Worker

    async def _write(self, offset: int, data: Buffer, timeout: float, permit: Permit | None = None) -> None:
        await _call(lambda calls: calls.write(self.blocking, offset, data, timeout, permit), sees_end=True)

    async def _read(self, offset: int, size: int, timeout: float, permit: Permit | None = None) -> bytes:
        data: bytes = await _call(lambda calls: calls.read(self.blocking, offset, size, timeout, permit))
        return data

    async def _read_into(
        self, offset: int, buffer: Buffer, timeout: float, permit: Permit | None = None
    ) -> int:
        size: int = await _call(
            lambda calls: calls.read_into(self.blocking, offset, buffer, timeout, permit), sees_end=True
        )
        return size


class Claim(_Memory):
    """`tenure.Claim` with calls to await. `blocking` is that claim itself."""

    blocking: _native.Claim

    def __init__(self, blocking: _native.Claim) -> None:
        self.blocking = blocking

    @property
    def id(self) -> int:
        return self.blocking.id

    @property
    def blocks(self) -> list[int]:
        return self.blocking.blocks

    @property
    def held_blocks(self) -> list[int]:
        return self.blocking.held_blocks

    @property
    def size(self) -> int:
        return self.blocking.size

    @property
    def late(self) -> bool:
        return self.blocking.late

    def permit(self, index: int = 0) -> Permit:
        return self.blocking.permit(index)

    async def write(self, offset: int, data: Buffer, timeout: float = DEFAULT_TIMEOUT) -> None:
        await self._write(offset, data, timeout)

    async def read(self, offset: int, size: int, timeout: float = DEFAULT_TIMEOUT) -> bytes:
        return await self._read(offset, size, timeout)

    async def read_into(self, offset: int, buffer: Buffer, timeout: float = DEFAULT_TIMEOUT) -> int:
        return await self._read_into(offset, buffer, timeout)

    async def release(self, timeout: float = DEFAULT_TIMEOUT) -> bool:
        return bool(await _call(lambda calls: calls.release(self.blocking, timeout)))

    async def release_blocks(self, blocks: Iterable[int], timeout: float = DEFAULT_TIMEOUT) -> int:
        return int(await _call(lambda calls: calls.release_blocks(self.blocking, blocks, timeout)))

    async def give(
        self, head: int, tag: str, timeout: float = DEFAULT_TIMEOUT, *, lifetime: float = 60.0
    ) -> None:
        await _call(lambda calls: calls.give(self.blocking, head, tag, timeout, lifetime))

    async def __aenter__(self) -> Claim:
        return self

    async def __aexit__(self, *exception: object) -> None:
        with contextlib.suppress(Unavailable):  # the release goes on in the background
            await self.release()


class _Streak(threading.local):
    """The takes since this thread's loop last turned."""

    ends: float | None = None

    def end(self) -> None:
        self.ends = None


_streak = _Streak()


class Reserve:
    """`tenure.Reserve` with calls to await. `blocking` is that reserve itself."""

    def __init__(self, blocking: _native.Reserve) -> None:
        self.blocking = blocking

    @property
    def block_count(self) -> int:
        return self.blocking.block_count

    async def take(self, blocks: int = 1, timeout: float = DEFAULT_TIMEOUT, *, evict: _Evict = None) -> Claim:
        if _streak.ends is None:
            _streak.ends = time.monotonic() + _native.LONGEST_STREAK
            asyncio.get_running_loop().call_soon(_streak.end)
        elif time.monotonic() >= _streak.ends:
            _streak.end()
            await asyncio.sleep(0)
        if taken := self.blocking.try_take(blocks, evict=evict):
            return Claim(taken)
        return await Worker(self.blocking._worker).claim(blocks, timeout=timeout, evict=evict)

    def try_take(self, blocks: int = 1, *, evict: _Evict = None) -> Claim | None:
        """It never waits, so it is not awaited."""
        taken = self.blocking.try_take(blocks, evict=evict)
        return Claim(taken) if taken else None

    async def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _on_own_thread(lambda: self.blocking.close(timeout))

    async def __aenter__(self) -> Reserve:
        return self

    async def __aexit__(self, *exception: object) -> None:
        with contextlib.suppress(Unavailable):  # the release goes on in the background
            await self.close()


class Worker(_Memory):
    """`tenure.Worker` with calls to await. `blocking` is that worker itself, and may be used alongside."""

    blocking: _native.Worker

    def __init__(self, blocking: _native.Worker) -> None:
        self.blocking = blocking

    @property
    def head(self) -> int:
        return self.blocking.head

    @property
    def slot(self) -> int:
        return self.blocking.slot

    @property
    def incarnation(self) -> int:
        return self.blocking.incarnation

    @property
    def incarnations(self) -> list[int]:
        return self.blocking.incarnations

    @property
    def pool_blocks(self) -> int:
        return self.blocking.pool_blocks

    @property
    def pool_hosts(self) -> int:
        return self.blocking.pool_hosts

    def buffer(self, size: int) -> memoryview:
        return self.blocking.buffer(size)

    def share_memory(self, fd: int, buffer: Buffer) -> None:
        self.blocking.share_memory(fd, buffer)

    async def count(self, name: str, amount: int = 1) -> None:
        self.blocking.count(name, amount)

    async def claim(
        self,
        blocks: int = 1,
        contiguous: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        wait: bool = False,
        evict: _Evict = None,
    ) -> Claim:
        if evict is None:
            return Claim(
                await _call(lambda calls: calls.claim(self.blocking, blocks, contiguous, timeout, wait))
            )
        box = await self.claim_many([blocks], contiguous, timeout, wait=wait, evict=evict)
        if isinstance(box[0], Claim):
            return box[0]
        raise cast(Error, box.pop())

    async def claim_many(
        self,
        sizes: Iterable[int],
        contiguous: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        wait: bool = False,
        evict: _Evict = None,
    ) -> list[Claim | Error]:
        outcomes = await _call(
            lambda calls: calls.claim_many(self.blocking, sizes, contiguous, timeout, wait, evict)
        )
        return [each if isinstance(each, Error) else Claim(each) for each in outcomes]

    async def release_many(self, claims: Iterable[Claim | Error], timeout: float = DEFAULT_TIMEOUT) -> int:
        blocking: list[_native.Claim | Error] = [
            each.blocking if isinstance(each, Claim) else each for each in claims
        ]
        return int(await _call(lambda calls: calls.release_many(self.blocking, blocking, timeout)))

    async def write_many(
        self, items: Iterable[tuple[Claim, int, Buffer]], timeout: float = DEFAULT_TIMEOUT
    ) -> list[Error | None]:
        return list(await _call(lambda calls: calls.write_many(self.blocking, items, timeout), sees_end=True))

    async def read_many(
        self, items: Iterable[tuple[Claim, int, Buffer]], timeout: float = DEFAULT_TIMEOUT
    ) -> list[Error | None]:
        return list(await _call(lambda calls: calls.read_many(self.blocking, items, timeout), sees_end=True))

    async def reserve(self, blocks: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> Reserve:
        return Reserve(await _on_own_thread(lambda: self.blocking.reserve(blocks, timeout)))

    async def accept(self, tag: str, timeout: float = DEFAULT_TIMEOUT, *, blocks: int | None = None) -> Claim:
        accepted = await _call(lambda calls: calls.accept(self.blocking, tag, blocks, timeout), sees_end=True)
        claim = Claim(accepted)
        accepted._keep()  # last, since an exception after it would lose a hand-over
        return claim

    async def release_requests(self) -> AsyncIterator[_native.ReleaseRequest]:
        """Each request as it comes, until the worker is closed, which is Unavailable."""
        requests = self.blocking.release_requests()
        loop = asyncio.get_running_loop()
        rung = asyncio.Event()
        while True:
            while request := requests.get(timeout=0):
                yield request
            rung.clear()
            loop.add_reader(requests, rung.set)
            try:
                await rung.wait()
            finally:
                loop.remove_reader(requests)

    async def store(
        self, address: int, data: Buffer, timeout: float = DEFAULT_TIMEOUT, *, permit: Permit | None = None
    ) -> None:
        await self._write(address, data, timeout, permit)

    async def load(
        self, address: int, size: int, timeout: float = DEFAULT_TIMEOUT, *, permit: Permit | None = None
    ) -> bytes:
        return await self._read(address, size, timeout, permit)

    async def load_into(
        self, address: int, buffer: Buffer, timeout: float = DEFAULT_TIMEOUT, *, permit: Permit | None = None
    ) -> int:
        return await self._read_into(address, buffer, timeout, permit)

    async def close(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        await _on_own_thread(lambda: self.blocking.close(timeout))

    async def __aenter__(self) -> Worker:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


async def connect(
    directory: StrPath | None = None,
    head: int | None = None,
    *,
    name: str = "",
    socket: StrPath | None = None,
    timeout: float = DEFAULT_TIMEOUT,
    cache: bool = False,
) -> Worker:
    """As `tenure.connect`."""
    join = functools.partial(
        _native.connect, directory, head, name=name, socket=socket, timeout=timeout, cache=cache
    )
    return Worker(await _on_own_thread(join))
