"""What goes on while the cluster's folder hangs."""

import contextlib
import fcntl
import os
import re
import signal
from pathlib import Path

import pytest

from harness import is_running, wait_until, watch
from monitoring import address, get, wait_ready
from supervised import pids, supervisor_of


@contextlib.contextmanager
def hanging(file):
    """Whoever opens the file meanwhile waits, for up to the kernel's 45 s."""
    with file.open() as held:

        def is_leased():
            with contextlib.suppress(BlockingIOError):  # somebody has it open
                fcntl.fcntl(held, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored
                return fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

        wait_until(is_leased)
        yield


def test_a_manager_answers_scrapes_and_probes(configure):
    cluster = configure().start()
    manager = wait_ready(address(cluster, "manager"))
    with hanging(cluster.dir / "cluster.toml"):
        assert [get(manager, path)[0] for path in ("/metrics", "/page.json", "/healthz")] == [200] * 3


@pytest.mark.release_only
@pytest.mark.parametrize("file", ["cluster.toml", ".runtime"])
def test_up_restarts_a_daemon(configure, file):
    cluster = configure().up()
    agent, pid = wait_ready(address(cluster, "host", 1)), pids(cluster)[-1]
    supervisor = supervisor_of(cluster)
    with hanging(cluster.dir / file):
        watch(lambda: re.search(rf"-> LEASE .* {supervisor} ", Path("/proc/locks").read_text()), 5)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_running(pid))
        assert watch(lambda: get(agent, "/healthz")[0] == 200, 3)
    wait_until(lambda: not (cluster.runtime / "stand-in").exists())
    wait_until(lambda: cluster.host(1)["state"] == "live")
