"""Nothing whose size or pace a user chooses may hold up an agent's beats or a manager's polls."""

import contextlib
import fcntl
import json
import os
import socket
import subprocess

import pytest

from faults import dead, settles_at
from harness import native_env
from test_agent import dial


@contextlib.contextmanager
def on_a_pipe(daemon, reader):
    """Runs it again, with output that nobody reads from the first line on."""
    daemon.stop()
    out, into = os.pipe()
    os.write(into, bytes(fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 4096)))
    if reader == "ends":
        os.close(out)
    argv = ["setpriv", "--pdeathsig", "KILL", *map(str, daemon.argv)]
    daemon.process = subprocess.Popen(argv, stdout=into, stderr=into, env=native_env())
    os.close(into)
    try:
        yield
        assert daemon.running
    finally:
        if reader == "stalls":
            os.close(out)


@pytest.mark.parametrize("reader", ["stalls", "ends"])
def test_daemons_work_on_when_the_reader_of_their_output_does_not(configure, reader):
    cluster = configure().start()
    with (
        on_a_pipe(cluster.devices[0], reader),
        on_a_pipe(cluster.managers[0], reader),
        on_a_pipe(cluster.agents[0], reader),
    ):
        kept = cluster.connect(0, timeout=30).claim(3, timeout=30)
        lost = cluster.connect(1).claim(100, timeout=30)
        with dead(cluster.agents[1]):
            settles_at(cluster, 3)
        assert (kept.release(), lost.release()) == (True, False)


def test_an_agent_serves_others_while_it_reads_a_large_answer(configure):
    cluster = configure().start()
    answer = os.memfd_create("answer")
    os.write(answer, b'{"v":1,"type":"answer","id":1,"answer":[' + b"[1.5]," * 1_000_000 + b"0]}")
    newer = json.dumps({"v": 2, "type": "query"}).encode()
    with dial(cluster) as talker, dial(cluster) as other:
        socket.send_fds(talker, [b'{"v":1,"type":"enclosed"}'], [answer])
        os.close(answer)
        talker.send(newer)
        # Each exchange takes a turn of the agent's loop, as a beat does.
        for _ in range(3):
            other.send(b'{"v":1,"type":"query","topic":"metrics"}')
            assert json.loads(other.recv(1 << 16))["type"] == "answers"
        with pytest.raises(BlockingIOError):
            os.read(talker.fileno(), 1)
        assert json.loads(talker.recv(1 << 16))["type"] == "refused"
