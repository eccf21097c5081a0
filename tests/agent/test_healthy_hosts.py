"""A healthy host loses nothing while its agent is stopped, waits, or has another cluster.toml."""

import contextlib
import json
import shutil
import socket
import subprocess
import time

import pytest

import tenure
from faults import paused
from harness import BUILD, ROOT, is_kept, kept_claim, native_env, run, wait_until, watch
from machines import complaints, edit_config, second_machine
from remote import start_pausable
from wiretap import Wiretap

pytestmark = pytest.mark.release_only

# It polls all the time until its input ends, and then every 4 s.
POLLING_WORKER = r"""
#include <poll.h>
#include <tenure/tenure.h>
#include <iostream>
#include <thread>
using namespace std::chrono;
int main(int, char** argv) {
  auto worker = tenure::connect({.directory = argv[1], .head = 1, .background_thread = false});
  const auto claim = worker.claim({.blocks = 2});
  std::cout << "claimed" << std::endl;
  for (pollfd input{0, POLLIN, 0}; poll(&input, 1, 5) == 0;) worker.poll(steady_clock::now());
  for (;; worker.poll(steady_clock::now())) std::this_thread::sleep_for(4s);
}
"""


class OwnFile:
    """Gives a host's agent its own copy of cluster.toml. Make it before start()."""

    def __init__(self, cluster, head):
        self.cluster, self.dir = cluster, cluster.dir.with_name(f"host-{head}")
        shutil.copytree(cluster.dir / "keys", self.dir / "keys")
        shutil.copy(cluster.dir / "cluster.toml", self.dir)
        self.update()
        cluster.agents[head] = cluster.agent_daemon(head, self.dir)

    def update(self, text=None):
        text = text or text_of(self.cluster)
        edit_config(self, lambda _: f'runtime = "{self.cluster.runtime}"\n{text}')

    @contextlib.contextmanager
    def with_an_unanswered_address(self):
        with socket.socket() as nobody:
            nobody.bind(("127.0.0.1", 0))
            right = self.cluster.config["device"][0]["address"]
            self.update(text_of(self.cluster).replace(right, f"127.0.0.1:{nobody.getsockname()[1]}"))
            yield
            self.update()


def text_of(cluster):
    return (cluster.dir / "cluster.toml").read_text()


def add_device(cluster):
    cluster.tenure("device", "add", "--size", "1GiB")
    cluster.devices.append(cluster.device_daemon(1))
    cluster.devices[1].start()


def await_both_devices(cluster, head):
    wait_until(lambda: "device 1: attached as" in cluster.agents[head].said(), 60)


def give_to_host_1(cluster, blocks=1):
    gift = cluster.connect(0).claim(blocks, wait=True, timeout=60)
    gift.write(0, b"kept", timeout=30)
    gift.give(1, "kv", lifetime=3600, timeout=30)


def host_1_accepts(cluster):
    cluster.wait_attached(1)
    return is_kept(cluster.connect(1, timeout=30).accept("kv", 5))


def allow_for_a_fence(cluster, seconds=30):
    """Waits that long, or until host 1 has been fenced for silence."""

    def is_fenced():
        status = json.loads(cluster.tenure("status", "--json", check=False).stdout or "{}")
        return any((host["head"], host["last_fence"]) == (1, "silence") for host in status.get("hosts", []))

    print("fenced for silence:", watch(is_fenced, seconds))


def test_a_host_has_a_minute_to_follow_a_running_devices_new_address(configure):
    cluster = configure(transport="tcp")
    plain = text_of(cluster)
    with contextlib.closing(Wiretap(cluster)):
        moved = text_of(cluster)
        edit_config(cluster, lambda _: plain)
        with contextlib.closing(Wiretap(cluster)):
            file = OwnFile(cluster, 1)
            claim = kept_claim(cluster.start().connect(1))
        edit_config(cluster, lambda _: moved)
        allow_for_a_fence(cluster)
        file.update()
        assert is_kept(claim)


def test_a_manager_that_starts_with_a_devices_new_address_gets_the_hosts_their_grace(configure):
    cluster = configure(transport="tcp")
    file = OwnFile(cluster, 1)
    cluster.managers[0] = cluster._daemon("manager-0", "manager", "--index", 0, None, None, file.dir)
    cluster.start()
    address = cluster.config["device"][0]["address"]
    wait_until(lambda: any(address in saved.read_text() for saved in file.dir.rglob("servers.json")))
    cluster.managers[0].stop()
    file.update(text_of(cluster).replace(address, address.replace("127.0.0.1", "localhost")))
    cluster.managers[0].start()
    wait_until(lambda: cluster.host(0)["in_grace"])


def test_a_worker_that_seldom_polls_keeps_its_claims_while_its_agent_is_stopped(tapped, tmp_path):
    program, library = tmp_path / "worker", [f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-ltenure"]
    run("c++", "-std=c++20", f"-I{ROOT}/include", "-xc++", "-", *library, "-o", program, input=POLLING_WORKER)
    cluster, tap = tapped()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_pausable([program, cluster.dir], env=native_env(), **pipes) as worker:
        try:
            assert worker.stdout.readline() == b"claimed\n"
            # It answers the roll call, but gets no link to beat on until its polls have become rare.
            with tap.condition("no requests", "worker", 1):
                assert cluster.agents[1].stop() == 0
                worker.stdin.close()
                time.sleep(1)
            allow_for_a_fence(cluster, 45)
            if cluster.host(1)["blocks"] != 2 or cluster.host(1)["last_fence"]:
                pytest.fail("the claim is lost")
        finally:
            worker.kill()


def test_a_hand_over_waits_for_a_stopped_agent_though_a_workers_last_beat_is_late(tapped):
    cluster, tap = tapped()
    standing_in = cluster.spawn_worker(1)
    give_to_host_1(cluster)
    assert cluster.agents[1].stop() == 0
    beat = tap.trap("worker", "store", head=1, skip=2)  # the first carries no grace
    beat.wait()
    standing_in.close()
    time.sleep(12)
    beat.let_go()
    allow_for_a_fence(cluster, 35)
    cluster.agents[1].start()
    assert host_1_accepts(cluster)


def test_an_agent_that_came_back_in_time_may_reconnect_to_a_restarted_device(tapped):
    cluster, tap = tapped()
    give_to_host_1(cluster)
    assert cluster.agents[1].stop() == 0
    time.sleep(50)
    cluster.devices[0].stop()
    # The manager is first to reach the device, by fewer polls than the silence timeout has.
    with contextlib.ExitStack() as until_it_beats:
        with tap.condition("no requests", "agent", 1):
            cluster.agents[1].start()
            time.sleep(13)
            polls = tap.trap("manager", "load", skip=20)
            cluster.devices[0].start()
            polls.wait()
            polls.let_go()
            time.sleep(0.3)
            until_it_beats.enter_context(paused(cluster.managers[0]))
        wait_until(lambda: cluster.agents[1].said().count("attached as") > 1, 60)
        time.sleep(0.5)
    assert host_1_accepts(cluster)


def test_a_hand_over_waits_for_a_host_that_has_a_devices_next_address(configure):
    cluster = configure(transport="tcp")
    file = OwnFile(cluster, 1)
    give_to_host_1(cluster.start())
    with file.with_an_unanswered_address():
        allow_for_a_fence(cluster)
    assert host_1_accepts(cluster)


def test_a_hand_over_waits_on_a_device_that_a_restarted_agents_file_lacks(configure):
    cluster = configure(size="64MiB", transport="tcp")
    file, older = OwnFile(cluster, 1), text_of(cluster)
    add_device(cluster.start())
    file.update()
    await_both_devices(cluster, 0)
    await_both_devices(cluster, 1)
    give_to_host_1(cluster, blocks=100)  # more than device 0 has
    cluster.agents[1].kill()
    file.update(older)
    cluster.agents[1].start()
    allow_for_a_fence(cluster)
    file.update()
    assert host_1_accepts(cluster)


def test_a_machine_that_waits_for_its_head_does_not_take_it_on_an_added_device(configure, tmp_path):
    cluster = configure(size="64MiB", transport="tcp").start()
    folder = tmp_path / "later"
    with second_machine(cluster, folder) as later:
        later.start()
        wait_until(lambda: "another agent has attached" in complaints(cluster))
        add_device(cluster)
        lines = [line for line in text_of(cluster).splitlines() if not line.startswith("http = ")]
        runtime = (folder / "cluster.toml").read_text().splitlines()[0]
        (folder / "cluster.new").write_text("\n".join([runtime, *lines]))
        (folder / "cluster.new").replace(folder / "cluster.toml")
        await_both_devices(cluster, 0)
        await_both_devices(cluster, 1)
        with tenure.connect(folder, head=0, timeout=30) as worker:
            claim = worker.claim(100, wait=True, timeout=60)  # more than device 0 has
            claim.write(0, b"kept", timeout=30)
            for step in ("drain", "remove"):
                cluster.tenure("device", step, 0)
            assert not watch(lambda: not is_kept(claim), 30)


def test_a_dead_workers_blocks_come_back_while_its_host_has_a_devices_next_address(configure):
    cluster = configure(transport="tcp")
    file = OwnFile(cluster, 1)
    dying, staying = cluster.start().spawn_worker(1), cluster.spawn_worker(1)
    dying.claim(5)
    staying.claim(1)
    with file.with_an_unanswered_address():
        wait_until(lambda: "wrong address" in complaints(cluster))
        dying.kill()
        if not watch(lambda: cluster.status()["owned"] == 1, 5):
            pytest.fail(f"{cluster.status()['owned']} blocks are owned")
