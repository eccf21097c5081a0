"""A suite's conftest.py takes these with `from fixtures import *`."""

import contextlib
import itertools
import sys
from pathlib import Path

import pytest

from harness import Cluster, run
from racks import Rack
from wiretap import Wiretap

__all__ = ["cluster", "configure", "daemons", "start_rack", "tapped", "transport"]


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
            rack.wait_live(*range(hosts))
            rack.tenure("silence", "--suspend", "1h", "--timeout", "60s")
            return rack

        yield start


def run_with_own_mounts(script, *arguments):
    apart = ["unshare", "--user", "--map-root-user", "--mount"]
    if run(*apart, "true", check=False).returncode != 0:
        pytest.skip("it needs a user namespace")
    run(*apart, sys.executable, "-c", script, *arguments, cwd=Path(__file__).parent)
