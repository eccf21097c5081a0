"""Between the steps of the runbook, some copies of cluster.toml are old."""

import pytest

import tenure
from harness import wait_until
from monitoring import problems
from sharing import start_with_a_stale_file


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


@pytest.mark.release_only
@pytest.mark.xfail(
    reason="members are in each device's file, not in the policy", raises=pytest.fail.Exception
)
def test_a_device_with_an_old_file_admits_no_former_member(configure, open_cache):
    cluster, _ = start_with_a_stale_file(configure, 0, devices=1)
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("share_cache = true", "share_cache = false"))
    with pytest.raises(tenure.Unavailable, match="no member"):
        open_cache(cluster, 1, shared=True)
