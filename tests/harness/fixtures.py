"""A suite's conftest.py takes these with `from fixtures import *`."""

import contextlib
import itertools
import os
import signal
import sys
from pathlib import Path

import pytest

from harness import TROUBLE, Cluster, attached_heads, is_running, run, wait_until
from racks import Rack
from wiretap import Wiretap

__all__ = [
    "cluster",
    "configure",
    "daemons",
    "one_cluster",
    "open_cache",
    "start_rack",
    "tapped",
    "transport",
]

# On a busy machine a cache's default of 1 s would turn a slow answer into a miss.
PATIENT = 20


@pytest.fixture(params=["tcp", "shm"])
def transport(request):
    """Runs the test once over each."""
    return request.param


@pytest.fixture
def configure(tmp_path):
    """Makes clusters that are closed after the test: configure(hosts=3, devices=2).up(), or .start()."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def make(directory=None, **shape):
            made = Cluster(directory or tmp_path / f"cluster-{next(numbers)}", **shape)
            stack.callback(made.close)
            return made

        yield make


@pytest.fixture
def cluster(configure, transport):
    """Two hosts and 4 GiB, under `tenure up`, which restarts whatever dies."""
    return configure(transport=transport).up()


@pytest.fixture
def daemons(configure, transport):
    """The same, started daemon by daemon: .devices, .managers and .agents can be killed and paused."""
    return configure(transport=transport).start()


@pytest.fixture
def tapped(configure):
    """Starts a cluster over TCP, and returns it with its Wiretap."""
    with contextlib.ExitStack() as stack:

        def start(**shape):
            cluster = configure(transport="tcp", **shape)
            tap = stack.enter_context(contextlib.closing(Wiretap(cluster)))
            return cluster.start(), tap

        yield start


@pytest.fixture
def start_rack(configure, tmp_path):
    """Gives a running Rack. No host is fenced for silence, so a slow restart does no harm."""
    with contextlib.ExitStack() as stack:

        def start(hosts=1, devices=1, managers=1):
            reserved = configure(devices=devices).config["device"]
            rack = Rack(
                tmp_path / "rack", [each["address"].split(":")[1] for each in reserved], hosts, managers
            )
            stack.callback(rack.close)
            for name in rack.names:
                rack.start(name)
            wait_until(lambda: len(attached_heads(rack.status())) == hosts, 60, "the hosts attach")
            rack.tenure("silence", "--suspend", "1h", "--timeout", "60s")
            return rack

        yield start


def run_with_own_mounts(script, *arguments):
    apart = ["unshare", "--user", "--map-root-user", "--mount"]
    if run(*apart, "true", check=False).returncode != 0:
        pytest.skip("it needs a user namespace")
    run(*apart, sys.executable, "-c", script, *arguments, cwd=Path(__file__).parent)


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
