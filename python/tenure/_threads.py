"""A pool of threads that survives a fork, the main thread's end, and the process's limit of threads."""

from __future__ import annotations

import contextlib
import os
import queue
import threading
import traceback
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any


class _Job:
    def __init__(self, call: Callable[..., Any], arguments: tuple[object, ...]) -> None:
        self.future: Future[Any] = Future()
        self._call: Any = call, arguments

    def run(self) -> None:
        """Lets go of the arguments before anybody hears of the end: a view would lock its buffer's size."""
        if not self.future.set_running_or_notify_cancel():
            return
        try:
            result = self._take_call()
        except BaseException as error:
            traceback.clear_frames(error.__traceback__)
            self.future.set_exception(error)
        else:
            self.future.set_result(result)

    def _take_call(self) -> Any:
        (call, arguments), self._call = self._call, None
        return call(*arguments)


class _Pool:
    """One process's threads. They end with this object, and are daemons, since Python would otherwise wait
    for idle ones. ThreadPoolExecutor ends its own with the main thread, while a server's may go on.
    """

    def __init__(self, count: int, name: str) -> None:
        self.jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self.threads = [
            threading.Thread(target=_work, args=[self.jobs], name=f"{name}_{number}", daemon=True)
            for number in range(count)
        ]
        self.end = weakref.finalize(self, self.jobs.put, None)
        self.end.atexit = False
        try:
            for thread in self.threads:
                thread.start()
        except BaseException:
            self.end()
            raise


def _work(jobs: queue.SimpleQueue[_Job | None]) -> None:
    while job := jobs.get():
        job.run()
        del job
    jobs.put(None)


class Threads:
    """Started at once, so that no submit fails for want of a thread. A forked child starts its own with its
    first submit.
    """

    def __init__(self, count: int, name: str) -> None:
        self._count, self._name = count, name
        self._pool: _Pool | None = _Pool(count, name)
        self._lock = threading.Lock()
        self._is_shut_down = False
        call_in_forked_children(self._forget_parent)

    def submit(self, call: Callable[..., Any], *arguments: object) -> Future[Any]:
        job = _Job(call, arguments)
        with self._lock:
            if self._is_shut_down:
                raise RuntimeError("cannot schedule new jobs after shutdown")
            self._pool = self._pool or _Pool(self._count, self._name)
            self._pool.jobs.put(job)
        return job.future

    def shutdown(self) -> None:
        """Waits for the jobs that have begun, and drops the rest."""
        with self._lock:
            self._is_shut_down, pool, self._pool = True, self._pool, None
        if pool is None:
            return
        with contextlib.suppress(queue.Empty):
            while job := pool.jobs.get_nowait():
                job.future.cancel()
        pool.end()
        for thread in pool.threads:
            thread.join()

    def _forget_parent(self) -> None:
        if self._pool:
            self._pool.end.detach()
        self._pool, self._lock = None, threading.Lock()


def call_in_forked_children(method: Any) -> None:
    """One for each object, while that lives. A child lacks its parent's jobs and threads."""
    _after_fork[method.__self__] = method.__func__


def _forked() -> None:
    for owner, method in [*_after_fork.items()]:
        method(owner)


_after_fork: weakref.WeakKeyDictionary[Any, Callable[[Any], None]] = weakref.WeakKeyDictionary()
os.register_at_fork(after_in_child=_forked)
