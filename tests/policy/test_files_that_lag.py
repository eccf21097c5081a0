"""Between the steps of the runbook, some copies of cluster.toml are old."""

import pytest

from harness import wait_until
from monitoring import problems


@pytest.mark.release_only
def test_a_removed_device_that_a_manager_still_lists_stalls_no_host_and_no_quota(start_rack):
    rack = start_rack(hosts=1, devices=3)
    rack.tenure("quota", "h0", "400MiB", "--timeout", "60s")
    rack.tenure("device", "remove", 0)
    with rack.connect("h0") as worker:
        worker.claim(150, wait=True, timeout=30)
    host = rack.status("m0")["hosts"][0]
    assert host["incarnations"][0] is None and all(host["incarnations"][1:])
    wait_until(lambda: rack.status("m0")["hosts"][0]["state"] == "live")


@pytest.mark.parametrize("more", ["[[manager]]", "share_cache = true"])
def test_replacements_get_a_file_with_edits_by_hand(start_rack, more):
    rack = start_rack()
    file = rack.admin / "cluster.toml"
    file.write_text(file.read_text() + f"\n{more}\n")
    problems(rack)
    for name in "d0", "m0":
        assert (rack.folder_for(name) / "cluster.toml").read_text() == file.read_text()


def test_health_names_a_device_that_admits_a_former_member(start_rack):
    rack = start_rack()
    with (rack.top / "d0/cluster.toml").open("a") as file:
        file.write("share_cache = true\n")
    wait_until(lambda: ("config-differs", "Device 0") in problems(rack))
