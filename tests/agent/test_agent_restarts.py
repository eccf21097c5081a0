"""A healthy host keeps its claims, whatever its agent is sent and however that is restarted."""

import fcntl
import json
import os
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from test_agent import dial, query

import tenure
from faults import SILENCE, dead, paused, settles_at
from harness import TENURE, run, wait_until
from machines import complaints, edit_config, second_machine
from remote import RemoteWorker

GRACE_STEP = 5


def join(peer, use=0, **more):
    peer.send(json.dumps({"v": 1, "type": "join", "use": use, "name": "", "version": "", **more}).encode())


def enclose(peer, text):
    with open(os.memfd_create("message"), "wb", buffering=0) as file:
        file.write(text)
        socket.send_fds(peer, [b'{"v":1,"type":"enclosed"}'], [file.fileno()])


def test_an_agent_whose_disk_hangs_beats_on_and_is_named(configure):
    cluster = configure().start()
    claim = cluster.connect(0).claim(1)
    draft = cluster.agents[0].memory / "state.new"
    os.mkfifo(draft)  # opening it waits for a reader
    with dial(cluster) as peer:
        join(peer)
        text, (lock,), _, _ = socket.recv_fds(peer, 4096, 1)
        with open(lock, "wb") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            join(peer, json.loads(text)["use"])
            try:
                wait_until(lambda: "its agent is stuck" in complaints(cluster))
                assert claim.release()
            finally:
                cluster.agents[0].kill()
    assert cluster.host(0)["incarnation"] == 1


def test_a_stream_of_rings_reaches_each_worker_as_a_few(configure):
    cluster = configure().start()
    cluster.tenure("silence", "--suspend", "10min")
    giver = cluster.connect(1)
    with dial(cluster) as peer:
        join(peer)
        text, (lock,), _, _ = socket.recv_fds(peer, 4096, 1)
        with open(lock, "wb") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            join(peer, json.loads(text)["use"])
            while b"credential" not in peer.recv(4096):
                pass
            with paused(cluster.agents[0]):
                for _ in range(100):
                    giver.claim(1).give(0, "kv")
            query(cluster, "metrics")
            kinds = []
            while "ring" not in kinds:
                kinds.append(json.loads(peer.recv(4096))["type"])
            peer.settimeout(0.5)
            with pytest.raises(TimeoutError):
                while True:
                    kinds.append(json.loads(peer.recv(4096))["type"])
    assert kinds.count("ring") < 10


def test_a_long_list_of_objects_is_refused_at_once(configure):
    with dial(configure().start()) as peer:
        enclose(peer, b"[" + b"{}," * 2_000_000 + b"0]")
        assert peer.recv(4096) == b""


def test_a_long_topic_is_passed_to_no_worker(configure):
    with dial(configure().start()) as peer:
        enclose(peer, b'{"v":1,"type":"query","topic":"' + b"a" * (1 << 20) + b'"}')
        assert json.loads(peer.recv(4096))["type"] == "refused"


def test_idle_connections_do_not_use_up_an_agents_descriptors(configure):
    cluster = configure().start()
    resource.prlimit(cluster.agents[0].pid, resource.RLIMIT_NOFILE, (256, 256))
    with ExitStack() as idle:
        for _ in range(300):
            idle.enter_context(dial(cluster))
        assert cluster.connect(0).claim(1).release()


def test_an_agent_takes_neither_a_live_socket_nor_another_heads_worker(configure):
    cluster = configure()
    path = cluster.runtime / "host-0.sock"
    for head in (0, 1):
        cluster.set_config("host", head, socket=str(path))
    first, second = cluster.agents
    for daemon in cluster.devices[0], cluster.managers[0], first:
        daemon.start()
    cluster.wait_attached(0)
    claim = cluster.connect(0).claim(1)
    assert "another agent listens" in cluster.tenure("agent", "--head", 1, check=False, timeout=30).stderr
    first.stop()
    second.start()
    cluster.wait_attached(1)
    time.sleep(0.5)
    assert query(cluster, "metrics")["workers"] == []
    second.stop()
    first.start()
    wait_until(lambda: not cluster.host(0)["in_grace"])
    assert claim.release()


def test_a_worker_that_is_paused_when_its_agent_stops_keeps_its_claims(configure):
    cluster = configure().start()
    worker = cluster.spawn_worker(0)
    claim = worker.claim(1)
    with paused(worker):
        assert cluster.agents[0].stop() == 0
        time.sleep(GRACE_STEP + 1)
        cluster.agents[0].start()
    assert claim.release()


@pytest.mark.parametrize("has_worker", [False, True])
def test_a_hand_over_waits_for_a_stopped_agent(configure, has_worker):
    cluster = configure().start()
    claim = cluster.connect(0).claim(1)
    claim.write(0, b"kept")
    claim.give(1, "weights", lifetime=600)
    last = cluster.connect(1) if has_worker else None
    assert cluster.agents[1].stop() == 0
    if last:
        last.close()
    time.sleep(1 + (GRACE_STEP if last else SILENCE))
    cluster.agents[1].start()
    assert cluster.connect(1, timeout=30).accept("weights", 10).read(0, 4) == b"kept"


@pytest.mark.release_only
@pytest.mark.parametrize("outage", [paused, dead])
def test_a_hand_over_waits_for_an_agent_that_was_stopped_while_its_device_was_away(configure, outage):
    cluster = configure().start()
    claim = cluster.connect(0).claim(1)
    claim.write(0, b"kept")
    claim.give(1, "weights", lifetime=600)
    with outage(cluster.devices[0]):
        cluster.agents[1].process.terminate()
        time.sleep(2.5)
    assert cluster.agents[1].process.wait(60) == 0
    time.sleep(2 * SILENCE)
    cluster.agents[1].start()
    assert cluster.connect(1, timeout=30).accept("weights", 10).read(0, 4) == b"kept"


def test_a_second_signal_stops_an_agent_that_waits_for_a_device(configure):
    cluster = configure(hosts=1).start()
    agent = cluster.agents[0]
    wait_until(lambda: "attached as" in agent.said())
    cluster.devices[0].kill()
    agent.process.terminate()
    wait_until(lambda: "signal again" in agent.said())
    assert agent.stop() == 0


def test_wrong_block_numbers_for_a_while_cost_no_claim(configure, tmp_path):
    cluster = configure(transport="tcp").start()
    claim = cluster.connect(0).claim(1)
    right = (cluster.dir / "cluster.toml").read_text()
    with paused(cluster.managers[0]):  # it shares the file
        edit_config(cluster, lambda text: text.replace('size = "4 GiB"', 'size = "8 GiB"'))
        wait_until(lambda: "other block numbers" in cluster.agents[0].said())
        time.sleep(SILENCE)
        (tmp_path / "cluster.toml").write_text(right)
        (tmp_path / "keys").symlink_to(cluster.dir / "keys")
        hosts = json.loads(run(TENURE, "status", "--json", "--dir", tmp_path).stdout)["hosts"]
        edit_config(cluster, lambda _: right)
    assert hosts[0]["silent_s"] < SILENCE
    assert claim.release(timeout=30)


def test_a_host_with_a_wrong_address_is_named_and_loses_only_its_dead_workers_blocks(configure, tmp_path):
    cluster = configure(transport="tcp").start()
    cluster.agents[0].kill()
    with second_machine(cluster, tmp_path / "astray") as agent, socket.socket() as nobody:
        agent.start()
        worker = RemoteWorker(tmp_path / "astray", 0)
        cluster.workers.append(worker)
        worker.connect(timeout=30)
        worker.claim(100)
        nobody.bind(("127.0.0.1", 0))
        file, right = tmp_path / "astray" / "cluster.toml", cluster.config["device"][0]["address"]
        file.write_text(file.read_text().replace(right, f"127.0.0.1:{nobody.getsockname()[1]}"))
        wait_until(lambda: "wrong address" in complaints(cluster))
        assert cluster.host(0)["blocks"] == 100
        worker.kill()
        settles_at(cluster, 0)


def test_a_new_file_is_taken_up_though_it_has_the_old_ones_time(configure):
    cluster = configure().start()
    file = cluster.dir / "cluster.toml"
    time.sleep(1)  # for the first look, which always loads it
    before = file.stat()
    draft = cluster.dir / "cluster.new"
    draft.write_text(file.read_text().replace("head = 0\n", "head = 0\nweight = nonsense\n"))
    os.utime(draft, ns=(before.st_atime_ns, before.st_mtime_ns))
    right = file.read_text()
    draft.replace(file)
    try:
        wait_until(lambda: "keeping the configuration" in cluster.managers[0].said(), timeout=10)
    finally:
        file.write_text(right)


def test_a_ban_with_no_manager_frees_the_only_hosts_blocks(configure):
    cluster = configure(hosts=1).start()
    claim = cluster.connect(0).claim(8)
    cluster.managers[0].kill()
    assert cluster.json("ban", 0, "--timeout", "2s", check=False)["recorded"]
    settles_at(cluster, 0)
    assert not claim.release()


def test_a_ban_frees_the_only_hosts_blocks_though_the_manager_dies_before_it_has_swept(tapped):
    cluster, tap = tapped(hosts=1)
    claim = cluster.connect(0).claim(1000)
    trap = tap.trap("manager", "sweep", head=0)
    cluster.tenure("ban", 0, "--timeout", "60s")
    trap.wait()
    cluster.managers[0].kill()
    settles_at(cluster, 0)
    assert not claim.release()


def test_silent_connections_do_not_shut_a_device(configure):
    cluster = configure(transport="tcp")
    cluster.devices[0].argv[:0] = ["prlimit", "--nofile=256:256"]
    host, port = cluster.start().config["device"][0]["address"].split(":")
    with ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(socket.create_connection((host, int(port))))
        assert cluster.connect(0, timeout=3).claim(1, timeout=3).release()


def test_connect_keeps_a_ticket_that_a_restarted_agents_first_grant_does_not_repeat(configure):
    cluster = configure(devices=2).start()
    with dial(cluster) as agent, socket.socket(socket.AF_UNIX, agent.type) as stand_in:
        join(agent)
        text, (lock,), _, _ = socket.recv_fds(agent, 4096, 1)
        with open(lock, "wb") as file, ThreadPoolExecutor() as threads:
            fcntl.lockf(file, fcntl.LOCK_EX)
            join(agent, json.loads(text)["use"])
            while "credential" not in (grant := json.loads(agent.recv(65536)))["devices"][1]:
                pass
            stand_in.bind(str(cluster.runtime / "stand-in"))
            stand_in.listen()
            joining = threads.submit(tenure.connect, socket=cluster.runtime / "stand-in", timeout=60)
            with stand_in.accept()[0] as peer:
                for ticket in grant["devices"]:
                    ticket.pop("credential", None)
                    peer.send(json.dumps(grant).encode())
                with joining.result() as worker:
                    assert worker.claim(1, timeout=60).release()


def test_a_connect_and_a_rejoin_outlast_restarts_of_an_agent_that_reaches_no_device(configure):
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "60s")
    fenced, agent = cluster.connect(0), cluster.agents[0]
    agent.kill()
    cluster.tenure("fence", 0)
    with ThreadPoolExecutor() as threads:
        with paused(*cluster.devices):
            rejoining = threads.submit(fenced.claim, 1, timeout=60)
            joining = threads.submit(lambda: cluster.connect(0, timeout=60).claim(1, timeout=60))
            for starts in (2, 3, 4):
                agent.restart()
                wait_until(lambda starts=starts: agent.said().count("is running") == starts)
                wait_until(lambda: sum("answer" in each for each in query(cluster, "ping")["workers"]) == 2)
        assert rejoining.result().release()
        assert joining.result().release()
