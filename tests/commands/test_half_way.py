"""A command that fails half-way says what it did, and running it again finishes the job."""

import contextlib
import copy
import functools
import itertools
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_membership_checks import started
from test_up_endings import kill_and_await_the_next

from faults import dead
from harness import command, is_kept, is_running, kept_claim, wait_until
from monitoring import problems
from supervised import end_supervisor
from wiretap import Wiretap


def names(cluster):
    return [host["name"] for host in cluster.status()["hosts"]]


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("first", "words", "told", "hosts"),
    [
        ("quota 1 1GiB", "host remove 1", "stays drained", ["host-0"]),
        ("ban 1", "host remove 1 --force", "key is revoked", ["host-0"]),
        ("host drain 1", "host replace host-1 --name next", "key is revoked", ["host-0", "next"]),
        ("host remove 1", "host add next", "key is revoked", ["host-0", "next"]),
    ],
)
def test_a_change_of_hosts_that_no_manager_saves_can_be_run_again(configure, first, words, told, hosts):
    cluster = configure().start()
    cluster.tenure(*first.split())
    before = cluster.config
    with dead(cluster.managers[0]):
        done = cluster.tenure(*words.split(), check=False)
        assert (done.returncode, cluster.config) == (1, before)
        assert told in done.stderr and "run the command again" in done.stderr
        assert (("removal-unfinished", "Host host-1") in problems(cluster)) == (told == "stays drained")
    cluster.tenure(*words.split())
    assert names(cluster) == hosts
    assert [host["quota"] for host in cluster.status()["hosts"]] == [None] * len(hosts)


@pytest.mark.release_only
@pytest.mark.parametrize("other", ["keys rotate", "device add --size 1GiB"])
def test_a_hosts_drain_follows_its_folder(configure, other):
    cluster = configure().up()
    cluster.tenure("silence", "--suspend", "1h")
    claim = kept_claim(cluster.connect(0))
    with started(cluster.dir, "host", "drain", "0", "--wait", "10m") as drain:
        wait_until(lambda: cluster.host(0)["quota"] == 0)
        cluster.tenure(*other.split())
        assert claim.release(timeout=30)
        assert drain.wait(timeout=60) == 0


@pytest.mark.parametrize(("managers", "agent_stops"), [(3, False), (1, False), (1, True)])
def test_a_takeover_that_cannot_start_one_device_leaves_the_other_serving(configure, managers, agent_stops):
    cluster = configure(hosts=1, devices=2, size="2GiB", managers=managers).up()
    worker, file = cluster.connect(0), cluster.dir / "cluster.toml"
    claims = sorted((worker.claim(400, timeout=30) for _ in range(2)), key=lambda claim: claim.blocks[0])
    for claim in claims:
        claim.write(0, b"kept", timeout=30)
    good, agent = file.read_text(), cluster.host(0)["pid"]
    end_supervisor(cluster)
    if agent_stops:
        os.kill(agent, signal.SIGTERM)
        wait_until(lambda: not is_running(agent))
    file.write_text('"2 GiB"'.join(good.rsplit('"1 GiB"', 1)))
    assert "device 1 could not start" in cluster.tenure("up", "--detach", check=False).stderr
    assert is_kept(claims[0])
    file.write_text(good)
    cluster.up()
    assert all(map(is_kept, claims))


def test_a_takeover_that_follows_a_removal_still_restarts_daemons(configure):
    cluster = configure().up()
    end_supervisor(cluster)
    cluster.tenure("host", "remove", 1)
    cluster.up()
    kill_and_await_the_next(cluster, cluster.host(0)["pid"])


@pytest.mark.release_only
def test_a_replacement_names_each_party_that_it_lacks_and_can_be_run_again(start_rack, configure):
    rack = start_rack()
    address = configure().config["device"][0]["address"].replace("127.0.0.1", "127.0.0.2")
    rack.tenure("device", "add", "--size", "1GiB", "--address", address)
    shutil.copy(rack.admin / "cluster.toml", rack.top / "m0")
    rack.start("d1")
    for away, told in ("d1", "no other device"), ("d0", "--force"), ("m0", "run the command again"):
        wait_until(lambda: [each["state"] for each in rack.status()["devices"]] == ["serving"] * 2, 60)
        with dead(rack.daemons[away]):
            done = rack.tenure("device", "remove", 0, check=False)
        assert (done.returncode, told in done.stderr) == (1, True), done.stderr
    wait_until(lambda: rack.tenure("device", "remove", 0, check=False).returncode == 0, 60)
    assert [each["state"] for each in rack.status()["devices"]] == ["removed", "serving"]


class Cutter(Wiretap):
    """For a copy of the cluster's folder, the last device goes away once it has got so many requests."""

    def __init__(self, cluster, folder, requests):
        shutil.copytree(cluster.dir / "keys", folder / "keys")
        shutil.copy(cluster.dir / "cluster.toml", folder)
        copied = copy.copy(cluster)
        copied.dir, self.left = folder, requests
        super().__init__(copied, len(cluster.devices) - 1)

    def trap_for(self, link, frame):
        with self.lock:
            self.left -= 1
            if self.left < 0:
                raise EOFError


def cut_short(cluster, tmp_path, requests, words):
    folder = tmp_path / f"cut-{requests}"
    with contextlib.closing(Cutter(cluster, folder, requests)) as cutter:
        return command(folder, *words.split(), check=False), cutter.left < 0


def cut_at_each_step(cluster, tmp_path, at_once, prepare):
    """Gives each step, prepare()'s command for it, and the result. Many wait for seconds, so they overlap."""
    for first in itertools.count(step=at_once):
        steps = range(first, first + at_once)
        commands = [prepare(step) for step in steps]
        with ThreadPoolExecutor(at_once) as threads:
            tries = list(threads.map(functools.partial(cut_short, cluster, tmp_path), steps, commands))
        yield from zip(steps, commands, (done for done, _ in tries), strict=True)
        if not tries[-1][1]:
            return


@pytest.mark.release_only
def test_an_add_that_loses_its_device_at_any_step_says_if_it_may_have_offered(configure, tmp_path):
    cluster = configure().start()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    add = "extent add --head 0 --size 8MiB --tag t --deadline 1h --id {}".format
    for step, words, done in cut_at_each_step(cluster, tmp_path, 32, add):
        is_offered = str(step) in [extent["id"] for extent in cluster.json("extent", "list")["extents"]]
        says_so = done.returncode == 0 or "may have been made" in done.stderr
        assert is_offered <= says_so <= (step > 0), done.stderr
        cluster.tenure(*words.split())
    assert cluster.status()["offered"] == 4 * (step + 1)


@pytest.mark.release_only
def test_a_release_that_loses_a_device_at_any_step_says_if_it_may_have_asked(configure, tmp_path):
    cluster = configure(devices=2).start()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")
    worker = cluster.connect(0)
    for step in itertools.count():
        claims = [worker.claim(600, wait=True, timeout=30) for _ in range(2)]
        words = "extent release --head 0 --range 0-2047"
        done, was_cut = cut_short(cluster, tmp_path, step, words)
        if not was_cut:
            break
        assert done.returncode == 1
        assert "been asked" in done.stderr or not cluster.json("extent", "list")["releases"], done.stderr
        assert cluster.json(*words.split())["outstanding"] == 1200
        cluster.tenure("fence", 0, "--timeout", "60s")  # which ends the requests
        wait_until(lambda step=step: cluster.host(0)["incarnations"] == [step + 2] * 2)
        assert not any(claim.release(timeout=30) for claim in claims)
    assert (done.returncode, step > 5) == (0, True)


@pytest.mark.release_only
def test_a_reclaim_that_loses_a_device_at_any_step_says_what_is_left(configure, tmp_path):
    cluster = configure(hosts=10, size="128MiB").start()
    cluster.tenure("silence", "--suspend", "1h", "--timeout", "60s")

    def prepare(step):
        cluster.tenure(
            "extent", "add", "--head", step % 10, "--size", "2MiB", "--tag", "t", "--deadline", "1h"
        )
        return f"extent reclaim --head {step % 10}"

    for step, words, done in cut_at_each_step(cluster, tmp_path, 10, prepare):
        if done.returncode != 0:
            assert "again" in done.stderr or "will finish" in done.stderr, done.stderr
            cluster.tenure(*words.split())
        cluster.wait_attached(step % 10)
        assert [cluster.host(step % 10)[count] for count in ("offered", "awaiting_sweep")] == [0, 0]


@pytest.mark.release_only
def test_a_down_that_cannot_free_the_memory_says_so_and_can_be_run_again(configure, tmp_path):
    cluster = configure()
    way = tmp_path / "way"
    cluster.runtime.mkdir(exist_ok=True)
    way.symlink_to(cluster.runtime)
    cluster.set_config("device", 0, memory=str(way / "device-0.memory"))
    agent = cluster.up().host(0)["pid"]
    end_supervisor(cluster)
    way.unlink()
    way.symlink_to(way)
    done = cluster.tenure("down", check=False)
    way.unlink()
    way.symlink_to(cluster.runtime)
    assert (done.returncode, is_running(agent), cluster.devices[0].memory.exists()) == (1, False, True)
    assert "have stopped" in done.stderr and "again" in done.stderr

    cluster.devices[0].start()
    wait_until(lambda: cluster.tenure("status", check=False).stdout)
    done = cluster.tenure("down", check=False)
    assert (done.returncode, "Once that has stopped" in done.stderr) == (1, True)
    cluster.devices[0].stop()
    cluster.tenure("down")
    assert not cluster.runtime.exists()
