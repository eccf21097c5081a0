"""Open bugs of the commands. Each test asks for the right behaviour, and so fails."""

import pytest

import tenure
from harness import kept_claim, wait_until, watch
from racks import reach_step_2
from wiretap import *  # noqa: F403

pytestmark = pytest.mark.release_only


def read_back(claim, timeout):
    try:
        return claim.read(0, 4, timeout=timeout)
    except tenure.Error as error:
        return error


@pytest.mark.xfail(reason="a running device keeps the budget that it started with", raises=AssertionError)
def test_an_added_device_does_not_raise_its_machines_memory_budget(configure):
    cluster = configure(hosts=1, size="1TiB").up()

    def budget():
        return sum(device["backing_budget"] for device in cluster.status()["devices"])

    alone = budget()
    if alone >= 1 << 40:
        pytest.skip("the device's size is what limits the budget")
    cluster.tenure("device", "add", "--size", "1TiB")
    assert watch(lambda: budget() <= 1.05 * alone, 3), f"{alone} bytes have become {budget()}"


@pytest.mark.xfail(reason="a device drops the old root whoever still uses it", raises=AssertionError)
def test_a_host_that_returns_just_before_a_rotations_last_restart_keeps_its_claims(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.power_off("h0")
    rack.renew("m0")
    rack.tenure("fence", "h0")
    rack.asks_for(3, "d0")
    rack.start("h0")
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        rack.renew("d0")
        wait_until(rack.status)
        assert read_back(claim, timeout=5) == b"kept"


@pytest.mark.xfail(reason="nothing logs a new key for a head that is fenced already", raises=AssertionError)
def test_a_replaced_dead_hosts_fence_does_not_name_the_new_machine(configure):
    cluster = configure().start()
    cluster.agents[1].kill()
    wait_until(lambda: cluster.host(1)["state"] == "fenced")
    cluster.tenure("host", "replace", 1, "--name", "fresh")
    assert "host fresh" not in cluster.tenure("events").stdout


@pytest.mark.xfail(reason="the managers' key comes from the next root at once", raises=AssertionError)
def test_commands_work_on_a_devices_machine_until_it_restarts_in_a_rotation(start_rack):
    rack = start_rack()
    rack.asks_for(1, "d0")
    rack.install("d0")
    rack.tenure("status", at="d0")
