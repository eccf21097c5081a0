"""A process's way to its host's cache: one worker slot, and connections to the keeper.

While either is lacking, a thread keeps trying to get it, and no caller waits.
"""

from __future__ import annotations

import logging
import os
import socket
import subprocess
import sys
import threading
import time
import weakref
from pathlib import Path
from typing import Any

import tenure
from tenure.cache import protocol
from tenure.cache.doubts import Doubts

KEEPER_START_TIMEOUT = 10.0  # seconds, for an interpreter to start on a busy machine
JOIN_TIMEOUT = 3.0
RETRY_INTERVAL = 0.25

log = logging.getLogger("tenure.cache")


class Link:
    """A connection to the keeper, for one thread at a time. Every failure is an OSError."""

    def __init__(self, agent_socket: Path, timeout: float, capacity: int | None) -> None:
        self.timeout = timeout
        self._socket = socket.socket(socket.AF_UNIX)
        _links.add(self)
        self._socket.settimeout(timeout)
        with protocol.socket_address(protocol.beside(agent_socket, "sock")) as address:
            self._socket.connect(address)
        if (version := self.ask("hello", timeout)) != protocol.VERSION:
            raise OSError(
                f"the keeper speaks version {version}, and this package {protocol.VERSION}: restart it"
            )
        if capacity is not None:
            self.ask("resize", capacity)

    def tell(self, *request: object) -> None:
        self._socket.sendall(protocol.encode(request), socket.MSG_NOSIGNAL)

    def ask(self, *request: object) -> Any:
        self.tell(*request)
        reply = bytearray()
        while not reply.endswith(b"\n"):
            if not (part := self._socket.recv(1 << 16)):
                raise ConnectionResetError("the keeper has gone")
            reply += part
        return protocol.decode(reply)

    def close(self) -> None:
        self._socket.close()

    __del__ = close


class Host:
    """Shared by a process's caches, because a host has only 32 slots."""

    def __init__(self, agent_socket: Path, timeout: float, capacity: int | None) -> None:
        self.agent_socket = agent_socket
        self.timeout = timeout
        self.capacity = capacity
        self._doubts = _doubts.setdefault(agent_socket, Doubts())
        self.forget()

    @staticmethod
    def at(agent_socket: Path, timeout: float, capacity: int | None) -> Host:
        return _hosts.setdefault((agent_socket, timeout, capacity), Host(agent_socket, timeout, capacity))

    def forget(self) -> None:
        self._worker: tenure.Worker | None = None
        self._idle: list[Link] = []
        self._anchor: Link | None = None  # never lent, since the capacity lasts only while a link does
        self._begun = False
        self._mending = False
        self._lock = threading.Lock()

    def borrow(self) -> tuple[tenure.Worker, Link] | None:
        """None while the cache is out of reach. The link goes back by give_back(), or else must be closed."""
        if not self._begun:
            self._begin()
        if self._doubts.keys and not self._settle():
            return None
        if self._mending or self._worker is None:
            return None
        try:
            return self._worker, self._idle.pop()
        except IndexError:
            pass
        try:
            return self._worker, self._link()
        except OSError as error:
            self.failed(error)
            return None

    def give_back(self, link: Link) -> None:
        self._idle.append(link)

    def count(self, name: str, amount: int) -> None:
        if self._worker and amount:
            self._worker.count(name, amount)

    def failed(self, error: Exception) -> None:
        with self._lock:
            self._mend_later(error)

    def doubt(self, namespace: str, keys: list[str] | None) -> None:
        """Nothing is borrowed until the keeper has deleted these keys, or with None the whole namespace."""
        self._doubts.add(namespace, keys)
        self._settle()  # the keeper may be back already

    def _settle(self) -> bool:
        with self._lock:
            if self._doubts.keys and not self._mending:
                try:
                    self._doubts.settle(self._link().ask)
                except OSError as error:
                    self._mend_later(error)
            return not self._mending

    def _link(self) -> Link:
        return Link(self.agent_socket, self.timeout, self.capacity)

    def _begin(self) -> None:
        with self._lock:
            if not self._begun:
                try:
                    self._connect()
                except (OSError, tenure.Error) as error:
                    self._mend_later(error)
                self._begun = True

    def _mend_later(self, error: Exception) -> None:
        if not self._mending:
            log.warning("the cache at %s misses until it is back in reach: %s", self.agent_socket, error)
            self._mending = True
            threading.Thread(target=_mend, args=[weakref.ref(self)], name="tenure-cache", daemon=True).start()

    def try_to_mend(self) -> bool:
        try:
            self._connect()
        except (OSError, tenure.Error):
            return False
        log.info("the cache at %s is back in reach", self.agent_socket)
        self._mending = False
        self._settle()  # for other processes, which would get the stale values until this one's next call
        return True

    def _connect(self) -> None:
        self._idle = []
        if self._worker is None:
            self._worker = tenure.connect(socket=self.agent_socket, name="cache-user", timeout=JOIN_TIMEOUT)
        try:
            link = self._link()
        except (FileNotFoundError, ConnectionError):
            link = self._start_keeper()
        if self.capacity is not None:
            self._anchor = self._link()
        self._idle = [link]

    def _start_keeper(self) -> Link:
        """Several users may do this at once: a lock lets one of their keepers stay."""
        command = [
            sys.executable,
            "-P",
            "-m",
            "tenure.cache",
            "--on-demand",
            "--socket",
            str(self.agent_socket),
        ]
        environment = {**os.environ, "PYTHONPATH": str(Path(tenure.__file__).absolute().parent.parent)}
        log_path = protocol.beside(self.agent_socket, "log")
        if not os.access(log_path.parent, os.W_OK):
            raise OSError(
                "no keeper runs, and this user cannot start one: run `python3 -m tenure.cache` as a service"
            )
        deadline = time.monotonic() + KEEPER_START_TIMEOUT
        with log_path.open("ab") as output:
            starter = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd="/",
                env=environment,
                start_new_session=True,
            )
        while starter.poll() in (None, 0) and time.monotonic() < deadline:
            try:
                return self._link()
            except (FileNotFoundError, ConnectionError):
                time.sleep(0.01)
        raise OSError(f"the cache's keeper did not start: see {log_path}")


def _mend(reference: weakref.ref[Host]) -> None:
    """Ends, too, once every cache that used the host is closed."""
    while (host := reference()) and not host.try_to_mend():
        del host
        time.sleep(RETRY_INTERVAL)


def _after_fork() -> None:
    """A child's copy of a socket would keep the pins and reservations of a parent that has died."""
    for link in list(_links):
        link.close()
    for host in list(_hosts.values()):
        host.forget()
    for doubts in _doubts.values():
        doubts.renew_lock()


_hosts: weakref.WeakValueDictionary[tuple[Path, float, int | None], Host] = weakref.WeakValueDictionary()
_doubts: dict[Path, Doubts] = {}  # they outlive a closed cache, for the next one that the process opens
_links: weakref.WeakSet[Link] = weakref.WeakSet()
os.register_at_fork(after_in_child=_after_fork)
