"""A command that fails half-way says what it did, and running it again finishes the job."""

import os
import signal

import pytest
from test_membership_checks import started
from test_up_endings import kill_and_await_the_next

from faults import dead
from harness import is_kept, is_running, kept_claim, wait_until
from monitoring import problems
from supervised import end_supervisor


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
