"""An ordinary shutdown is quick, and costs neither a hand-over nor an agent that comes back."""

import configparser
import graphlib
from pathlib import Path

import pytest

import tenure
from faults import paused
from harness import wait_until


def test_a_hand_over_outlasts_the_fence_of_a_shut_down_hosts_workers(tapped):
    cluster, tap = tapped()
    stalled = cluster.spawn_worker(0)
    stalled.execute("claim = worker.claim(5)")
    gift = cluster.connect(1).claim(1)
    gift.write(0, b"kept")
    gift.give(0, "kv")
    cluster.agents[0].stop()
    with paused(stalled):
        # Without connections it looks dead. A dial may still be on its way.
        wait_until(lambda: tap.reset("worker") or cluster.status()["owned"] == 0)
        assert cluster.status()["offered"] == 1
    cluster.agents[0].start()
    with pytest.raises(tenure.Fenced):
        stalled.execute("claim.write(0, b'late')")
    stalled.execute("again = worker.claim(5)")
    assert cluster.connect(0).accept("kv").read(0, 4) == b"kept"


def test_the_units_stop_keepers_then_agents_then_servers_whatever_their_numbers():
    earlier = {}  # by unit: those that start before it, and so stop after it
    for number, kind in enumerate(["pool", "manager", "agent", "cache"]):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string(
            (Path(__file__).parents[2] / f"packaging/systemd/tenure-{kind}@.service").read_text()
        )
        instance = str(min(number, 2))
        name = f"tenure-{kind}@{instance}.service"
        earlier.setdefault(name, set()).update(unit["Unit"]["After"].replace("%i", instance).split())
        for later in unit["Unit"].get("Before", "").split():
            earlier.setdefault(later, set()).add(name)
    for name in list(graphlib.TopologicalSorter(earlier).static_order()):
        earlier[name] = set().union(*({each} | earlier[each] for each in earlier.get(name, ())))
    assert {"tenure-pool@0.service", "tenure-manager@1.service"} <= earlier["tenure-agent@2.service"]
    assert "tenure-agent@2.service" in earlier["tenure-cache@2.service"]
