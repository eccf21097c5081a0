import contextlib
import os
import signal

import pytest

from fixtures import *  # noqa: F403
from harness import TROUBLE, is_running, wait_until

# On a busy machine the default of 1 s would turn a slow answer into a miss.
PATIENT = 20


@pytest.fixture
def one_cluster(configure):
    """For what no transport can affect. Its daemons are the test's to kill and pause."""
    return configure(transport="tcp").start()


@pytest.fixture
def open_cache(configure):
    """Opens caches. Afterwards it ends their keepers, and fails if one of those logged a bug."""
    from tenure.cache import Cache

    caches = []
    folders = set()

    def open_one(cluster, head=0, timeout=PATIENT, **options):
        folders.add(cluster.runtime)
        caches.append(Cache(cluster.dir, head, timeout=timeout, **options))
        return caches[-1]

    yield open_one
    keepers = {stats.keeper_pid for cache in caches if cache._cache and (stats := cache.stats())}
    for cache in caches:
        cache.close()
    for pid in keepers:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: not is_running(pid))
    said = "".join(log.read_text() for folder in folders for log in folder.rglob("*.cache.log"))
    assert not TROUBLE.search(said) and "Traceback" not in said, said
