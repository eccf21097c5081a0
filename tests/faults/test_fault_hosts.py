"""Hosts, agents and workers that stall, die and come back, while others keep the pool busy."""

import contextlib
import random
import subprocess
import sys
import time

import pytest

import tenure
from faults import STALLS, Cuts, Load, is_swept, measure, paused, when_granted
from harness import BLOCK

CLAIM_FOR_EVER = "while True: worker.claim(3000).release()"


@pytest.mark.parametrize("stall", STALLS)
def test_a_host_that_is_paused_in_mid_write_wakes_to_fenced(configure, transport, stall):
    cluster = configure(transport=transport, size="1GiB").start()
    sleeper = cluster.spawn_worker(0)
    stolen = sleeper.execute("claim = worker.claim(8); result = claim.blocks")
    sleeper.begin("while True: claim.write(0, b'\\xee' * claim.size, timeout=100)")
    load = Load(cluster, 1)
    began = time.monotonic()
    with paused(sleeper, cluster.agents[0]):
        measure("a paused host is fenced and swept", lambda: is_swept(cluster, 0))
        load.finish_unharmed()
        heir = cluster.connect(1)
        load.workers[0].close()
        everything = when_granted(heir.claim, 512)
        time.sleep(max(0, began + stall - time.monotonic()))
    with pytest.raises(tenure.Fenced):
        sleeper.finish()
    assert all(heir.load(block * BLOCK, BLOCK) == bytes(BLOCK) for block in stolen)
    assert everything.release()
    measure("it claims again", lambda: sleeper.claim().release())
    cluster.audit()


@pytest.mark.parametrize("stall", STALLS)
def test_a_paused_agent_costs_its_running_workers_their_claims(configure, transport, stall):
    cluster = configure(transport=transport).start()
    orphans, others = Load(cluster, 0, 0), Load(cluster, 1)
    began = time.monotonic()
    with paused(cluster.agents[0]):
        orphans.goes_on()
        measure("a paused agent's host is fenced and swept", lambda: is_swept(cluster, 0))
        others.goes_on()
        time.sleep(max(0, began + stall - time.monotonic()))
    held = [block for blocks in others.ask("churning.finish()") for block in blocks]
    assert orphans.finish(held)["Fenced"] > 0
    assert [cluster.host(head)["incarnation"] for head in (0, 1)] == [2, 1]


@pytest.mark.parametrize("stall", STALLS)
def test_a_paused_worker_and_an_idle_host_keep_their_claims(configure, transport, stall):
    cluster = configure(transport=transport).start()
    idle = cluster.connect(1).claim(3)
    idle.write(0, b"idle")
    load = Load(cluster, 0, 0)
    with paused(load.workers[0]):
        time.sleep(stall)
    load.finish_unharmed(idle.blocks)
    assert idle.read(0, 4) == b"idle"


@pytest.mark.parametrize("stall", STALLS)
def test_a_host_whose_data_path_is_saturated_is_not_fenced(configure, transport, stall):
    cluster = configure(transport=transport, latency="harsh").start()
    load = Load(cluster, 0, 1)
    streams = [cluster.spawn_worker(0) for _ in range(3)]
    for stream in streams:
        stream.begin(f"""
import time
data, until = bytes(16 * {BLOCK}), time.monotonic() + {stall}
with worker.claim(16) as claim:
    while time.monotonic() < until: claim.write(0, data, timeout=100)
""")
    for stream in streams:
        stream.finish()
    load.finish_unharmed()


@pytest.mark.parametrize("seconds", [5, pytest.param(10, marks=pytest.mark.long)])
def test_all_hosts_cut_off_together_lose_nothing(configure, transport, seconds):
    cluster = configure(transport=transport, hosts=8, managers=2)
    cuts = Cuts(cluster)
    load = Load(cluster.start(), 0, 3, 7)
    with cuts.cut("host", *range(8)):
        time.sleep(2)  # for a claim that was answered to be counted
        before = load.ask("churning.claims()")
        time.sleep(seconds - 2)
        assert load.ask("churning.claims()") == before
    load.finish_unharmed()
    assert [host["last_fence"] for host in cluster.status()["hosts"]] == [None] * 8


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_rolling_restart_of_every_daemon_costs_no_claim(configure, transport, ending):
    cluster = configure(transport=transport, hosts=3, devices=2, managers=2).start()
    load = Load(cluster, 0, 1, 2)
    for daemon in cluster.devices + cluster.managers + cluster.agents:
        getattr(daemon, ending)()
        daemon.start()
        cluster.wait_attached()
        load.goes_on()
    for head in range(3):
        cluster.connect(head).close()
    print(f"measured: slowest claim: {max(load.ask('churning.slowest_claim')):.3f} s")
    load.finish_unharmed()
    assert cluster.tenure("events", "--json").stdout == ""


@pytest.mark.parametrize("hosts", [4, pytest.param(20, marks=pytest.mark.long)])
def test_hosts_reboot_together_again_and_again(configure, transport, hosts):
    cluster = configure(transport=transport, hosts=hosts + 1, size=f"{hosts * 128 + 8}GiB", managers=2)
    load = Load(cluster.start(), hosts)
    for head in range(hosts):
        cluster.spawn_worker(head).claim(65536, timeout=60)
    chance = random.Random(1)
    for _ in range(4):
        for head in range(hosts):
            cluster.reboot(head)
        cluster.managers[0].restart()
        time.sleep(chance.random() / 10)
    measure("the storm's blocks are free", lambda: all(is_swept(cluster, head) for head in range(hosts)))
    cluster.wait_attached()
    load.finish_unharmed()


@pytest.mark.parametrize("kind", ["plain", "forked", "contained"])
def test_only_the_blocks_of_a_worker_killed_in_mid_claim_return(configure, transport, kind):
    prefix = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"]
    if kind != "contained":
        prefix = []
    elif subprocess.run([*prefix, "true"], check=False).returncode != 0:
        pytest.skip("this user may not make namespaces")
    cluster = configure(transport=transport, size="16GiB").start()
    load = Load(cluster, 0)
    code = f"""
import os, tenure
worker = tenure.connect({str(cluster.dir)!r}, head=0)
kept = worker.claim(100)
if {kind == "forked"} and not os.fork(): os.read(0, 1); os._exit(0)
print(flush=True)
{CLAIM_FOR_EVER}
"""
    chance = random.Random(kind)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with contextlib.ExitStack() as children:  # a forked child lives until its input is closed
        for _ in range(3):
            victim = children.enter_context(subprocess.Popen([*prefix, sys.executable, "-c", code], **pipes))
            children.callback(victim.kill)
            assert victim.stdout.readline()
            time.sleep(chance.random() / 20)
            victim.kill()
            measure("a killed worker's blocks are free", lambda: len(cluster.host(0)["workers"]) == 1)
        rest = when_granted(cluster.connect(1).claim, 8000)
        load.finish_unharmed(rest.blocks)
