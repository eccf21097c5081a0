"""A pool of threads that survives a fork, and the process's limit of threads."""

from __future__ import annotations

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any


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
