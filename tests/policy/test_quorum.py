"""What users see while a device or a change waits for managers."""

import json

import pytest

import tenure
from faults import SILENCE, dead
from harness import is_kept, kept_claim, wait_until, watch
from monitoring import address, get, wait_ready


def health(cluster):
    return cluster.tenure("health", check=False).stdout


def test_a_restarted_device_waits_says_why_and_costs_no_claim(configure, transport):
    cluster = configure(transport=transport, managers=3).start()
    worker = cluster.connect(0)
    claim = kept_claim(worker)
    with dead(*cluster.managers[1:]):
        assert worker.claim(1).release()
        cluster.devices[0].restart()
        wait_until(lambda: "Device 0 waits for the managers" in health(cluster))
        assert cluster.status()["devices"][0]["state"] == "waiting"
        for call in (lambda: worker.claim(1, timeout=3), lambda: claim.read(0, 1, timeout=3)):
            with pytest.raises(
                tenure.Unavailable, match="waits for the policy from the managers; start every"
            ):
                call()
        assert not watch(lambda: cluster.host(0)["last_fence"], SILENCE)
    wait_until(lambda: cluster.status()["devices"][0]["state"] == "serving")
    assert is_kept(claim)
    cluster.audit()


def test_no_setting_is_read_from_a_device_that_waits(configure):
    cluster = configure().start()
    with dead(*cluster.managers):
        cluster.devices[0].restart()
        wait_until(lambda: "Device 0 waits for the managers" in health(cluster))
        for words in (["quota", 0], ["quota"], ["silence"]):
            done = cluster.tenure(*words, "--timeout", "1s", check=False)
            assert (done.returncode, done.stdout) == (1, "")


def test_a_manager_that_waits_still_fences_and_sweeps_on_a_device_that_waits(configure):
    cluster = configure(managers=3).start()
    victim = cluster.spawn_worker(0)
    victim.claim(100)
    with dead(cluster.managers[0], cluster.devices[0]):
        for process in (*cluster.managers[1:], cluster.agents[0], victim):
            process.kill()
    wait_until(lambda: "Manager 0 is not ready: it waits for the other managers" in health(cluster))
    wait_until(lambda: cluster.status()["owned"] == 0)


def test_a_change_says_how_many_managers_it_waits_for(configure):
    cluster = configure(managers=3).start()
    cluster.tenure("quota", 0, "1GiB", "--timeout", "60s")
    with dead(*cluster.managers[1:]):
        done = cluster.tenure("quota", 0, "none", "--json", "--timeout", "2s", check=False)
    assert (done.returncode, json.loads(done.stdout)["recorded"]) == (1, False)
    assert "the change waits for 2; start every manager" in done.stderr
    assert cluster.host(0)["quota"] == 512


def test_managers_can_be_started_in_turn_by_their_probes(configure):
    cluster = configure(managers=3)
    cluster.devices[0].start()
    for index, manager in enumerate(cluster.managers):
        assert get(address(cluster, "device"), "/readyz")[0] != 200
        manager.start()
        wait_ready(address(cluster, "manager", index))
    wait_ready(address(cluster, "device"))
