"""A worker keeps its agent, whatever else its process does."""

import contextlib
import os
from pathlib import Path

import pytest
from test_binding import script

import tenure
from faults import paused
from harness import wait_until


def let_the_agent_look_at_its_workers(cluster):
    """It sees another worker die only by testing every lock."""
    before = cluster.status()["owned"]
    with script(cluster, "claim = worker.claim()\nos._exit(0)") as process:
        process.wait()
    wait_until(lambda: cluster.status()["owned"] <= before)


def test_a_worker_that_reads_its_own_file_keeps_its_claims(one_cluster):
    claim = one_cluster.connect().claim()
    claim.write(0, b"kept")
    assert [file.read_bytes() for file in one_cluster.runtime.rglob("worker-*")]
    let_the_agent_look_at_its_workers(one_cluster)
    assert claim.read(0, 4) == b"kept"


def test_a_worker_that_has_lost_its_lock_joins_again(one_cluster):
    worker = one_cluster.connect()
    claim = worker.claim()
    (file,) = one_cluster.runtime.rglob("worker-*")
    with paused(one_cluster.agents[0]), open(os.devnull) as nothing:
        for descriptor in Path("/proc/self/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if descriptor.samefile(file):
                    os.dup2(nothing.fileno(), int(descriptor.name), inheritable=False)
        claim.read(0, 1)  # which orders that before whatever the library does next with the descriptor
    wait_until(lambda: one_cluster.status()["owned"] == 0)
    with pytest.raises(tenure.Fenced):
        claim.read(0, 1)
    assert worker.claim(timeout=30).release()


@pytest.mark.parametrize("by_variable", [False, True])
def test_a_relative_socket_is_found_again_from_another_folder(one_cluster, monkeypatch, by_variable):
    socket = tenure._native.agent_socket(one_cluster.dir, 0, None)
    monkeypatch.chdir(socket.parent)
    monkeypatch.setenv("TENURE_SOCKET", socket.name)
    with tenure.connect(socket=None if by_variable else socket.name) as worker:
        monkeypatch.chdir("/")
        one_cluster.agents[0].kill()
        one_cluster.agents[0].start()
        one_cluster.tenure("fence", 0)
        assert worker.claim(timeout=30).release()
