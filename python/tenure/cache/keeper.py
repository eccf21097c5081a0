"""The one process on a host that holds the cache's claims and knows where each value lies.

It never touches a value's bytes. Users move those themselves, straight to and from the device.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import signal
import socket
import time
from collections import Counter
from pathlib import Path
from typing import cast

from tenure._native import BLOCK_SIZE
from tenure.cache import protocol
from tenure.cache.index import Value
from tenure.cache.protocol import Plan
from tenure.cache.store import Store

TICK = 0.25  # seconds
LINGER = 10.0  # seconds with no user and no value, before a keeper that was started on demand ends

log = logging.getLogger("tenure.cache")


def plan_of(value: Value) -> Plan:
    return [(block.number, block.word, block.era, start, length) for block, start, length in value.pieces]


class Session(asyncio.Protocol):
    """One connection. What it has pinned or reserved stays so for as long as it lasts, however slow it is."""

    VERBS = frozenset(
        {"hello", "find", "pin", "unpin", "reserve", "commit", "delete", "clear", "resize", "stats"}
    )

    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._store = keeper.store
        self._index = keeper.store.index
        self._input = bytearray()
        self._patience = 0.0  # half of the user's timeout
        self._pinned: list[Value] = []
        self._reserved: list[Value | None] = []

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._keeper.users += 1

    def connection_lost(self, exc: Exception | None) -> None:
        self._keeper.users -= 1
        self._store.forget_capacity(self)
        self.unpin()
        for value in filter(None, self._reserved):
            self._index.abandon(value)

    def pause_writing(self) -> None:
        self._transport.pause_reading()

    def resume_writing(self) -> None:
        self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        """On an exception asyncio logs it, and closes this connection alone."""
        self._input += data
        *lines, self._input = self._input.split(b"\n")
        if len(self._input) > protocol.MAX_REQUEST_BYTES:
            raise ValueError("the request is too long")
        for line in lines:
            verb, *arguments = protocol.decode(line)
            if verb not in self.VERBS:
                raise ValueError(f"there is no request {verb!r}")
            if (reply := getattr(self, verb)(*arguments)) is not None:
                self._transport.write(protocol.encode(reply))

    def hello(self, timeout: float) -> int:
        self._patience = timeout / 2
        return protocol.VERSION

    def find(self, namespace: str, keys: list[str]) -> list[bool]:
        return [value is not None for value in self._look_up(namespace, keys)]

    def pin(self, namespace: str, keys: list[str]) -> list[Plan | None]:
        values = self._look_up(namespace, keys)
        for value in values:
            self._keeper.counts["hits" if value else "misses"] += 1
            if value:
                self._index.pin(value)
                self._pinned.append(value)
        return [plan_of(value) if value else None for value in values]

    def unpin(self) -> None:
        while self._pinned:
            self._index.unpin(self._pinned.pop())

    def reserve(self, namespace: str, keys: list[str], sizes: list[int]) -> list[Plan | None]:
        if self._reserved or min(sizes) < 0:
            raise ValueError("the reservation is out of turn, or of a negative size")
        for key, size in zip(keys, sizes, strict=True):
            self._reserved.append(self._store.reserve((namespace, key), size, self._patience))
            if self._reserved[-1] is None:
                # A miss is better than the value that was to be replaced.
                self._index.delete((namespace, key))
        return [plan_of(value) if value else None for value in self._reserved]

    def commit(self, written: list[bool]) -> list[bool]:
        outcomes = list(zip(self._reserved, written, strict=True))
        self._reserved = []
        return [value is not None and self._settle(value, whole) for value, whole in outcomes]

    def delete(self, namespace: str, keys: list[str]) -> list[bool]:
        return [self._index.delete((namespace, key)) for key in keys]

    def clear(self, namespace: str) -> bool:
        self.delete(namespace, [key for space, key in self._index.values if space == namespace])
        return True

    def resize(self, size: int) -> bool:
        self._store.set_capacity(self, size)
        return True

    def stats(self) -> dict[str, int]:
        return {
            "values": len(self._index.values),
            "value_bytes": self._index.bytes,
            "claimed_bytes": self._store.space.block_count * BLOCK_SIZE,
            "capacity": self._store.capacity * BLOCK_SIZE,
            "hits": self._keeper.counts["hits"],
            "misses": self._keeper.counts["misses"],
            "evictions": self._index.evictions,
            "keeper_pid": os.getpid(),
        }

    def _settle(self, value: Value, whole: bool) -> bool:
        if whole:
            return self._index.commit(value)
        self._index.delete(value.name)
        self._index.abandon(value)
        return False

    def _look_up(self, namespace: str, keys: list[str]) -> list[Value | None]:
        values = [self._index.values.get((namespace, key)) for key in keys]
        if silent := self._store.silent_eras(self._patience):
            return [None if v and any(p.block.era in silent for p in v.pieces) else v for v in values]
        return values


class Keeper:
    def __init__(self, store: Store) -> None:
        self.store = store
        self.users = 0
        self.counts: Counter[str] = Counter()

    async def serve(self, agent_socket: Path, on_demand: bool) -> None:
        """Returns on SIGTERM or SIGINT, or once its socket is removed, as `tenure down` does."""
        loop = asyncio.get_running_loop()
        stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(number, stop.set)
        path = protocol.beside(agent_socket, "sock")
        server = await loop.create_unix_server(
            lambda: Session(self), sock=_bind(path, agent_socket), backlog=1024
        )
        own = _inode_at(path)
        log.info("serving head %d at %s", self.store.worker.head, path)
        answering = asyncio.create_task(self.store.answer_release_requests())
        needed = time.monotonic()
        while _inode_at(path) == own and not stop.is_set() and time.monotonic() < needed + LINGER:
            await asyncio.sleep(TICK)
            self.store.tend()
            if self.users or self.store.index.values or not on_demand:
                needed = time.monotonic()
        answering.cancel()
        if _inode_at(path) == own:  # and not a successor's, in a run folder that was made anew
            path.unlink(missing_ok=True)
        server.close()


def _inode_at(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def _bind(path: Path, agent_socket: Path) -> socket.socket:
    """Whoever may join the agent may use the cache."""
    listener = socket.socket(socket.AF_UNIX)
    path.unlink(missing_ok=True)
    with protocol.socket_address(path) as address:
        listener.bind(address)
    agent = agent_socket.stat()
    path.chmod(agent.st_mode)
    with contextlib.suppress(PermissionError):  # only root can give a file to another user
        os.chown(path, -1, agent.st_gid)
        os.chown(path, agent.st_uid, -1)
    return listener
