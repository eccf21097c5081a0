"""Nothing whose size or pace a user chooses may hold up an agent's beats or a manager's polls."""

import contextlib
import fcntl
import json
import os
import select
import socket
import subprocess
from pathlib import Path

import pytest
from test_agent import dial

from faults import dead, settles_at
from harness import native_env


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


def cpu_ticks(stat):
    return sum(map(int, Path(stat).read_text().rpartition(")")[2].split()[11:13]))


def test_an_agent_reads_a_large_answer_on_another_thread_than_the_one_that_beats(configure):
    cluster = configure().start()
    pid = cluster.agents[0].pid
    stats = f"/proc/{pid}/task/{pid}/stat", f"/proc/{pid}/stat"
    answer = os.memfd_create("answer")
    os.write(answer, b'{"v":1,"type":"answer","id":1,"answer":"' + b"12345678 1 " * 4_000_000 + b'"}')
    before = [cpu_ticks(stat) for stat in stats]
    with dial(cluster) as peer:
        socket.send_fds(peer, [b'{"v":1,"type":"enclosed"}'], [answer])
        os.close(answer)
        peer.send(b'{"v":1,"type":"query","topic":"metrics"}')
        assert json.loads(peer.recv(1 << 16))["type"] == "answers"
    loop, whole = (cpu_ticks(stat) - earlier for stat, earlier in zip(stats, before, strict=True))
    assert loop < whole / 2


def test_an_agent_serves_others_while_it_reads_a_large_answer(configure):
    cluster = configure().start()
    query = b'{"v":1,"type":"query","topic":"metrics"}'

    def serves_meanwhile():
        """Never true of an agent that waits for the reading, but false by chance if this test is held up."""
        answer = os.memfd_create("answer")
        os.write(answer, b'{"v":1,"type":"answer","id":1,"answer":"' + b"12345678 1 " * 4_000_000 + b'"}')
        with dial(cluster) as talker, dial(cluster) as other:
            socket.send_fds(talker, [b'{"v":1,"type":"enclosed"}'], [answer])
            os.close(answer)
            talker.send(b'{"v":2,"type":"query"}')  # refused at once, when its turn comes
            for _ in range(8):
                other.send(query)
                assert json.loads(other.recv(1 << 16))["type"] == "answers"
            return not select.select([talker], [], [], 0)[0]

    assert any(serves_meanwhile() for _ in range(10))
