"""Thin layers over `tenure.cache` for serving stacks."""

from __future__ import annotations

import hashlib
import json
import os
import sys
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

CACHE_OPTIONS = ("directory", "head", "socket", "capacity", "timeout")


def weights_namespace(namespace: str | None, where: str) -> str:
    """No stack identifies its weights, so any default would serve one model's KV to its successor."""
    if not namespace:
        raise ValueError(
            f'add a "namespace" to {where} that names these exact weights, such as the checkpoint\'s '
            "revision or hash: servers with the same model name and namespace share their KV"
        )
    return namespace


def digest(*identity: object) -> str:
    """A short name for everything that decides what a page's bytes mean."""
    return hashlib.sha256(json.dumps(identity, sort_keys=True, default=str).encode()).hexdigest()


def describe(thing: object, *fields: str) -> list[str]:
    """For a digest. Which fields exist depends on the stack's version."""
    return [str(getattr(thing, name, None)) for name in fields]


def version_of(stack: str) -> list[str]:
    """For a digest. The cache outlives a server, and an upgrade may reorder a page's bytes unannounced."""
    return describe(sys.modules.get(stack), "__version__")


def call_in_forked_children(method: Callable[[], None]) -> None:
    """While its object lives. A child has neither its parent's jobs, nor the threads that hold locks."""
    _after_fork.add(weakref.WeakMethod(method, _after_fork.discard))


def _forked() -> None:
    for reference in [*_after_fork]:
        if method := reference():
            method()


_after_fork: set[Any] = set()
os.register_at_fork(after_in_child=_forked)


class Threads:
    """Started at once: if a submit had to start a thread and could not, it would raise and yet leave its job
    to run later. A forked child starts its own with its first submit.
    """

    def __init__(self, count: int, name: str) -> None:
        self._count, self._name = count, name
        self._by_process = {os.getpid(): self._start()}

    def submit(self, job: Callable[..., Any], *arguments: object) -> Future[Any]:
        pid = os.getpid()
        threads = self._by_process.get(pid) or self._by_process.setdefault(pid, self._start())
        return threads.submit(job, *arguments)

    def shutdown(self) -> None:
        """Waits for the jobs that have begun, and drops the rest."""
        if threads := self._by_process.get(os.getpid()):
            threads.shutdown(cancel_futures=True)

    def _start(self) -> ThreadPoolExecutor:
        threads = ThreadPoolExecutor(self._count, thread_name_prefix=self._name)
        all_started = threading.Event()
        try:
            for _ in range(self._count):
                threads.submit(all_started.wait)
        finally:
            all_started.set()
        return threads
