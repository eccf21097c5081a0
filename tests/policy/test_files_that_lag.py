"""Between the steps of the runbook, some copies of cluster.toml are old."""

import pytest

from harness import wait_until
from monitoring import address, get, has_problems, problems, wait_ready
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


@pytest.mark.release_only
def test_the_folder_that_a_rotation_makes_for_a_devices_new_machine_is_whole(start_rack):
    rack = start_rack()
    file = rack.admin / "cluster.toml"
    file.write_text(file.read_text().replace('address = "127.0.0.1', 'address = "localhost'))
    rack.tenure("keys", "rotate", check=False)
    assert (rack.admin / "machines/localhost/keys").exists()
    assert (rack.admin / "machines/localhost/cluster.toml").read_text() == file.read_text()


def test_replacements_get_the_edits_that_the_pool_has_followed(start_rack):
    rack = start_rack(managers=3)
    file, copy = rack.admin / "cluster.toml", rack.folder_for("d0") / "cluster.toml"
    three = file.read_text()
    two = three[: three.rindex("[[manager]]")] + three[three.index("[[host]]") :] + "share_cache = true\n"
    file.write_text(two)
    rack.tenure("ban", "h0", "--timeout", "60s")
    assert copy.read_text() == three
    for name in "d0", "m0", "m1":
        (rack.top / name / "cluster.toml").write_text(two)
    rack.daemons["m2"].kill()
    for name in "m0", "m1":
        rack.daemons[name].restart()
    assert f"{copy.parent} has another" in rack.tenure("health", check=False).stderr
    assert copy.read_text() == three
    rack.tenure("unban", "h0", "--timeout", "60s")
    assert copy.read_text() == two


def test_health_names_a_member_that_only_a_devices_file_has(start_rack):
    rack = start_rack()
    with (rack.top / "d0/cluster.toml").open("a") as file:
        file.write("share_cache = true\n")
    wait_until(lambda: ("config-differs", "Host h0") in problems(rack))


def test_a_manager_that_has_not_heard_of_a_new_member_raises_no_alert(configure):
    cluster, _ = start_with_a_stale_file(configure, 0, devices=1)
    wait_until(lambda: "members" in (cluster.managers[0].disk / "policy.json").read_text())
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("share_cache = true\n", ""))
    has_problems(cluster, ("config-differs", "Host host-1"))
    assert "config-differs" not in get(wait_ready(address(cluster, "manager")), "/metrics")[1]
