"""The agent and its workers, as real processes: restarts, deaths, limits and the socket."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time

import pytest

from harness import TENURE, run, wait_until
from monitoring import address, get, scatter, wait_ready
from values import spawn_user

import tenure  # isort: skip


def dial(cluster, head=0):
    peer = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    peer.settimeout(30)
    peer.connect(str(next(cluster.runtime.glob(f"host-{head}*.sock"))))
    return peer


def query(cluster, topic):
    with dial(cluster) as peer:
        peer.send(json.dumps({"v": 1, "type": "query", "topic": topic}).encode())
        text, files, _, _ = socket.recv_fds(peer, 1 << 17, 1)
    for file in files:
        text = os.pread(file, 1 << 28, 0)
        os.close(file)
    return json.loads(text)


def test_workers_notice_nothing_when_the_agent_restarts(daemons):
    worker = daemons.connect(head=0)
    claim = worker.claim(blocks=3)
    claim.write(0, b"kept")
    doomed = daemons.spawn_worker(head=0)
    doomed.claim(blocks=50)
    daemons.agents[0].kill()
    doomed.kill()
    meanwhile = worker.claim(blocks=1)
    daemons.agents[0].start()
    wait_until(lambda: daemons.status()["owned"] == 4, what="only the dead worker's blocks return")
    assert claim.read(0, 4) == b"kept"
    assert meanwhile.release()
    assert daemons.host(0)["incarnation"] == 1


def test_a_stopped_agent_has_grace_only_while_workers_run(configure):
    cluster = configure().start()
    claim = cluster.connect(head=0).claim(blocks=1)
    assert [agent.stop() for agent in cluster.agents] == [0, 0]
    wait_until(lambda: cluster.host(1)["state"] == "fenced")
    time.sleep(0.5)
    assert (cluster.host(0)["state"], cluster.host(0)["in_grace"]) == ("live", True)
    cluster.agents[0].start()
    wait_until(lambda: not cluster.host(0)["in_grace"])
    assert claim.release()


def test_a_reboot_with_no_manager_clears_its_own_predecessor(configure):
    cluster = configure(hosts=1).start()
    cluster.spawn_worker(head=0).claim(blocks=700)
    cluster.managers[0].kill()
    cluster.reboot(0)
    wait_until(lambda: cluster.status()["owned"] == 0)
    assert (cluster.host(0)["incarnation"], cluster.host(0)["last_fence"]) == (2, "reattached")


def test_a_paused_worker_keeps_its_blocks_and_a_dead_one_does_not_though_its_child_lives(daemons):
    paused, parent = daemons.spawn_worker(head=0), daemons.spawn_worker(head=0)
    kept = paused.claim(blocks=2)
    parent.claim(blocks=30)
    child = parent.execute("import os, time\nresult = os.fork()\nif not result: time.sleep(60); os._exit(0)")
    try:
        paused.pause()
        parent.kill()
        wait_until(lambda: daemons.status()["owned"] == 2)
    finally:
        os.kill(child, signal.SIGKILL)
    paused.resume()
    assert kept.release()
    assert daemons.host(0)["incarnation"] == 1


def test_a_worker_in_another_pid_namespace_is_watched_like_any_other(configure):
    unshare = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("this user may not make namespaces")
    cluster = configure().start()
    code = f"import tenure; claim = tenure.connect({str(cluster.dir)!r}, head=0).claim(blocks=9); input()"
    with subprocess.Popen([*unshare, sys.executable, "-c", code], stdin=subprocess.PIPE) as container:
        wait_until(lambda: cluster.status()["owned"] == 9)
        cluster.agents[0].restart()
        assert cluster.connect(head=0).claim(blocks=1).release()
        assert cluster.status()["owned"] == 9
        container.kill()
        wait_until(lambda: cluster.status()["owned"] == 0)
    assert cluster.host(0)["incarnation"] == 1


def test_a_child_that_closes_the_worker_does_not_harm_its_parent(daemons):
    parent = daemons.spawn_worker(head=0)
    claim = parent.claim(blocks=1)
    parent.execute("import os\nif not (pid := os.fork()): worker.close(); os._exit(0)\nos.waitpid(pid, 0)")
    time.sleep(0.3)
    assert claim.release()
    daemons.tenure("fence", 0)
    assert parent.claim(blocks=1).release()  # it still hears its agent


def test_the_33rd_worker_is_refused_until_one_leaves(configure):
    cluster = configure(transport="tcp").start()
    workers = [cluster.connect(head=0) for _ in range(31)]
    last = cluster.spawn_worker(head=0)
    last.claim(blocks=1000)
    with pytest.raises(tenure.Error, match="32 workers"):
        cluster.connect(head=0)
    last.kill()
    assert cluster.connect(head=0).claim(blocks=1).release()
    assert workers[0].claim(blocks=1).release()
    assert len(list(cluster.agents[0].memory.glob("worker-*"))) == 32


def test_a_second_agent_in_one_run_folder_is_refused(configure):
    cluster = configure().start()
    claim = cluster.connect(head=0).claim(blocks=1)
    done = cluster.tenure("agent", "--head", 0, check=False)
    assert done.returncode == 1
    assert "another agent is running" in done.stderr
    assert cluster.connect(head=0).claim(blocks=1).release()
    assert claim.release()


def test_two_machines_with_one_head_do_not_keep_unseating_each_other(configure, tmp_path):
    cluster = configure(transport="tcp").start()
    other = tmp_path / "other"
    shutil.copytree(cluster.dir / "keys", other / "keys")
    shutil.copy(cluster.dir / "cluster.toml", other)
    rival = cluster.agent_daemon(0, other)
    try:
        rival.start()
        wait_until(lambda: "another agent has attached" in cluster.agents[0].said())
        time.sleep(1)
        assert cluster.host(0)["incarnation"] == 2
        with pytest.raises(tenure.Unavailable, match="another agent has attached"):
            cluster.connect(0, timeout=3)
        wait_until(lambda: "another agent has attached" in get(address(cluster, "host"), "/readyz")[1])
    finally:
        rival.stop()
        run(TENURE, "down", "--dir", other)
    wait_until(lambda: cluster.host(0)["incarnation"] == 3, what="the first takes over again")
    assert cluster.connect(0).claim(blocks=1).release()


def test_workers_join_afresh_when_the_run_folder_is_lost(daemons):
    worker = daemons.connect(head=0)
    claim = worker.claim(blocks=5)
    daemons.agents[0].kill()
    daemons.agents[0].wipe_memory()
    daemons.agents[0].start()
    wait_until(lambda: daemons.host(0)["incarnation"] == 2)
    assert not claim.release()
    assert worker.claim(blocks=1).release()


def blocks_in(text):
    numbers = (
        sum(
            (ord(digit) - ord("]" if digit >= "]" else "0")) * 32**place for place, digit in enumerate(digits)
        )
        for digits in re.findall(r"[0-O]*[\]-|]", text)
    )
    blocks = [-1]
    for step in numbers:
        first = blocks[-1] + 1 + step // 2
        blocks += range(first, first + (next(numbers) if step % 2 else 1))
    return blocks[1:]


def test_a_query_reaches_every_worker_and_outlasts_a_paused_one(configure):
    cluster = configure(size="1TiB").start()
    claims = scatter(cluster.connect(head=0, name="scattered"), 150_000)  # more than one message holds
    cluster.spawn_worker(head=0, name="paused").pause()
    scattered, paused = query(cluster, "holdings")["workers"]
    listed = blocks_in(scattered["answer"]["devices"][0]["blocks"])
    assert listed == sorted(block for claim in claims for block in claim.held_blocks)
    assert (paused["name"], "answer" in paused) == ("paused", False)


def test_nonsense_on_the_socket_costs_only_that_connection(configure):
    cluster = configure().start()
    claim = cluster.connect(head=0).claim(blocks=1)
    for message in [
        b"\xff\xfe",
        b"[]",
        b"[" * 100000,
        b'{"v":1,"type":"enclosed"}',
        b'{"v":1,"type":"join"}',
        b'{"v":1,"type":"join","use":"x","name":3,"version":[]}',
        b'{"v":1,"type":"answer","id":{}}',
        b'{"v":99,"type":"join"}',
    ]:
        with dial(cluster) as peer:
            peer.send(message)
            reply = peer.recv(4096)
            assert reply == b"" or json.loads(reply)["type"] == "refused"
    assert b"upgrade the agent" in reply
    assert claim.release()
    assert cluster.agents[0].running


def test_blocks_come_back_soon_when_the_workers_die_after_their_agent_stopped(daemons):
    worker = daemons.spawn_worker(head=0)
    worker.claim(blocks=100)
    assert daemons.agents[0].stop() == 0
    worker.kill()
    wait_until(lambda: daemons.status()["owned"] == 0, timeout=10)


@pytest.mark.parametrize(("away", "back"), [("pause", "resume"), ("kill", "start")])
def test_an_agent_that_stops_while_a_device_is_away_keeps_its_grace(daemons, away, back):
    claim = daemons.connect(head=0).claim(blocks=1)
    getattr(daemons.devices[0], away)()
    assert daemons.agents[0].dismiss() == 0
    getattr(daemons.devices[0], back)()
    time.sleep(7)
    assert (daemons.host(0)["state"], daemons.host(0)["in_grace"]) == ("live", True)
    daemons.agents[0].start()
    wait_until(lambda: not daemons.host(0)["in_grace"])
    assert claim.release()


def test_claims_outlive_a_change_to_another_clusters_keys(daemons, configure):
    worker = daemons.connect(head=0)
    claim = worker.claim(blocks=100)
    claim.write(0, b"kept")
    shutil.copytree(configure().dir / "keys", daemons.dir / "keys", dirs_exist_ok=True)
    for daemon in daemons.devices + daemons.managers + daemons.agents:
        daemon.restart()
    assert claim.read(0, 4, timeout=30) == b"kept"
    assert claim.release()
    assert daemons.status()["owned"] == 0


@pytest.mark.parametrize("fenced_since", [False, True])
def test_an_older_state_file_costs_no_claim(daemons, fenced_since):
    agent, state = daemons.agents[0], daemons.agents[0].memory / "state.json"
    daemons.connect(head=0).close()
    older = state.read_bytes()
    if fenced_since:
        daemons.tenure("fence", 0)
    worker = daemons.spawn_worker(head=0)
    claim = worker.claim(blocks=5)
    worker.pause()
    agent.kill()
    state.write_bytes(older)
    agent.start()
    assert daemons.connect(head=0).claim(blocks=1).release()
    worker.resume()
    assert claim.release()


def test_blocks_come_back_with_no_manager_while_every_host_keeps_rebooting(configure):
    cluster = configure().start()
    for head in (0, 1):
        cluster.spawn_worker(head=head).claim(blocks=100)
    cluster.managers[0].kill()

    def reboot_all():
        for head in (0, 1):
            cluster.reboot(head)
        time.sleep(0.2)
        return cluster.status()["owned"] == 0

    wait_until(reboot_all, timeout=10)
    cluster.audit()


@pytest.mark.release_only
def test_a_restarted_agent_counts_a_worker_that_is_killed_before_any_scrape(configure):
    cluster = configure().start()
    user = spawn_user(cluster)
    wait_until(lambda: user.execute("result = cache.set('key', b'value')"))
    user.execute("cache.get('before')")
    cluster.agents[0].restart()
    wait_ready(address(cluster, "host"))
    wait_until(lambda: all("answer" in worker for worker in query(cluster, "ping")["workers"]))
    user.execute("cache.get('after')")
    user.kill()

    def misses():
        return sum(space["miss"] for space in query(cluster, "metrics")["totals"]["cache"].values())

    assert wait_until(misses) == 1
