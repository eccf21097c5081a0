"""`tenure check`."""

import re

import pytest

import tenure
from harness import wait_until
from monitoring import address, beside, elsewhere, get, leak, scatter, wait_ready

CHURN = """
import os, random, threading
def churn():
    held = []
    while not os.path.exists({stop!r}):
        held.append(worker.claim(blocks=random.randint(1, 8)))
        if len(held) > 20:
            held.pop(random.randrange(20)).release()
threads = [threading.Thread(target=churn) for _ in range(3)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
"""


def check(cluster, *arguments):
    return cluster.json("check", *arguments, check=False)


def test_blocks_that_are_held_or_offered_are_no_leak(configure):
    cluster = configure(devices=2).start()
    claims = [cluster.connect(head).claim(blocks=blocks) for head, blocks in ((0, 600), (1, 600), (1, 9))]
    claims.pop().release()
    cluster.tenure("extent", "add", "--head", 0, "--tag", "t", "--size", "8MiB")
    assert cluster.tenure("check").stdout == "Blocks that their workers know of: 1200\nNo leaks.\n"
    assert check(cluster, "--head", "host-1")["confirmed"] == 600


def test_a_leak_is_named_and_the_advice_cures_it(daemons):
    worker = daemons.spawn_worker(1, name="llama\x1b[2J")
    claim = worker.claim(blocks=4, contiguous=True)
    a, b, c = beside(claim, 10, 11, 20)
    leak(daemons, claim, [a, b, c])

    done = daemons.tenure("check", check=False)
    assert done.returncode == 1
    assert f"LEAK on host-1 (head 1) slot 0, blocks: 3 ({a}-{b}, {c})" in done.stdout
    assert r'The worker "llama\u001b[2J" does not know of them. Restart it.' in done.stdout
    found = check(daemons)
    assert (found["confirmed"], found["complete"]) == (4, True)
    assert [(each["kind"], each["runs"]) for each in found["leaks"]] == [("forgotten", [[a, 2], [c, 1]])]
    daemons.tenure("check", "--head", 0)

    worker.kill()
    daemons.tenure("check")
    wait_until(lambda: daemons.status()["free"] == 2048)


@pytest.mark.parametrize("leaky", [False, True])
def test_under_load_it_finds_the_leaks_and_nothing_else(configure, tmp_path, leaky):
    cluster = configure(transport="tcp", latency="harsh").start()
    workers = [cluster.spawn_worker(head) for head in (0, 1)]
    claim = workers[0].claim(blocks=4, contiguous=True)
    leaked = beside(claim, 7) if leaky else []
    leak(cluster, claim, leaked)
    for worker in workers:
        worker.begin(CHURN.format(stop=str(tmp_path / "stop")))
    wait_until(lambda: all(host["blocks"] > 50 for host in cluster.status()["hosts"]))
    for _ in range(1 if leaky else 10):
        found = check(cluster)
        assert [first for each in found["leaks"] for first, _ in each["runs"]] == leaked
        assert found["confirmed"] > 50
    (tmp_path / "stop").touch()
    for worker in workers:
        worker.finish()


def test_blocks_that_nobody_sweeps_are_a_leak(configure):
    cluster = configure().start()
    cluster.spawn_worker(0).claim(blocks=5)
    for daemon in cluster.managers + cluster.agents:
        daemon.kill()
    cluster.tenure("fence", 0)
    assert [(each["kind"], each["blocks"]) for each in check(cluster)["leaks"]] == [("unswept", 5)]
    cluster.managers[0].start()
    wait_until(lambda: cluster.tenure("check", check=False).returncode == 0)


def test_it_says_whom_it_could_not_ask(configure):
    cluster = configure(devices=2).start()
    workers = [cluster.spawn_worker(head) for head in (0, 1)]
    workers[0].claim(blocks=2)
    workers[1].claim(blocks=3)
    workers[0].pause()
    cluster.agents[1].stop()
    found = check(cluster)
    assert (found["leaks"], found["complete"]) == ([], False)
    assert [(each["head"], each["slot"], each["blocks"]) for each in found["unasked"]] == [
        (0, 0, 2),
        (1, None, 3),
    ]

    cluster.devices[0].kill()
    cluster.devices[1].kill()
    done = cluster.tenure("check", check=False)
    assert done.returncode == 1
    assert "Could not read device 1" in done.stdout
    assert "No leaks" not in done.stdout


def test_hosts_that_serve_no_http_are_checked_from_another_machine(configure, tmp_path):
    cluster = configure()
    file = cluster.dir / "cluster.toml"
    daemons, _, hosts = file.read_text().partition("[[host]]")
    file.write_text(daemons + "[[host]]" + re.sub(r"http = .*\n", "", hosts))
    claim = cluster.start().spawn_worker(1).claim(blocks=4, contiguous=True)
    leak(cluster, claim, beside(claim, 0))
    admin = elsewhere(cluster, tmp_path / "admin", "managers.key")
    assert "LEAK on host-1 (head 1) slot 0, blocks: 1" in admin("check").stdout

    cluster.managers[0].stop()
    cluster.managers[0].argv[3] = tmp_path / "admin"
    cluster.managers[0].start()
    manager = wait_ready(address(cluster, "manager"))
    wait_until(lambda: 'tenure_host_leaked_blocks{host="host-1"} 1' in get(manager, "/metrics")[1])


def test_a_list_that_takes_many_requests_arrives_whole(configure):
    cluster = configure(size="4TiB").start()
    worker = cluster.connect(0)
    claims = scatter(worker, 600_000) + [worker.claim(blocks=1) for _ in range(40_000)]
    found = check(cluster)
    assert (found["confirmed"], found["complete"], found["leaks"]) == (640_000, True, [])
    assert worker.release_many(claims, timeout=60)


def test_a_host_checks_itself_with_its_own_key(configure, tmp_path):
    cluster = configure().start()
    claim = cluster.spawn_worker(1).claim(blocks=4, contiguous=True)
    leak(cluster, claim, beside(claim, 0))
    on_host = elsewhere(cluster, tmp_path / "host", "head-1.key")
    assert "--head HOST" in on_host("check").stderr
    assert "LEAK on host-1" in on_host("check", "--head", 1).stdout
    assert cluster.status()["devices"][0]["rejections"] == 0


@pytest.mark.parametrize("has_written", [False, True])
def test_a_release_that_is_stuck_is_no_leak(tapped, has_written):
    cluster, tap = tapped()
    claim = cluster.connect(0).claim(4)
    claim.write(0, b"first")
    with tap.condition("no requests", "worker"):
        if has_written:
            with pytest.raises(tenure.Unavailable):
                claim.write(0, b"stuck", timeout=0.1)
        del claim
        found = cluster.json("check", check=False)
    assert found["leaks"] == []
