"""Membership of the pool-wide cache is a host's and not its head's, and no old file brings it back."""

import json
import os
import re
import shutil
import time

import pytest

import tenure
from fixtures import PATIENT
from harness import TENURE, run, wait_until, watch
from monitoring import problems
from releases import PREVIOUS, build
from tenure.cache import Cache


def shared_cache(rack, name, head):
    rack.run(f"{name}-keeper", "cache", "--head", head, at=name)
    wait_until(lambda: "serving head" in rack.daemons[f"{name}-keeper"].said())
    return Cache(rack.top / name, head, shared=True, timeout=PATIENT)


def admit(rack, heads):
    toml = rack.admin / "cluster.toml"
    toml.write_text(re.sub(rf"(?m)^head = [{heads}]$", r"\g<0>\nshare_cache = true", toml.read_text()))
    (rack.folder_for("d0") / "cluster.toml").write_text(toml.read_text())
    rack.renew("d0")
    rack.wait_live(0, 1)


@pytest.fixture
def rack(start_rack):
    rack = start_rack(hosts=3)
    admit(rack, "01")
    with shared_cache(rack, "h0", 0) as member:
        assert member.set("page", b"for members")
        yield rack
        assert member.get("page") == b"for members"


def test_the_next_host_on_a_members_head_is_no_member_until_it_is_made_one(rack):
    rack.tenure("host", "remove", "h1")
    rack.power_off("h1")
    assert "as head 1" in rack.tenure("host", "add", "h9").stdout
    rack.start("h9", 1)
    rack.wait_live(1)
    with pytest.raises(tenure.Error, match="member"):
        shared_cache(rack, "h9", 1)

    admit(rack, "1")
    with Cache(rack.top / "h9", 1, shared=True, timeout=10 * PATIENT) as admitted:
        assert wait_until(lambda: admitted.get("page")) == b"for members"


def test_a_replaced_member_stays_one(rack):
    rack.tenure("host", "replace", "h1", "--name", "h9")
    rack.power_off("h1")
    rack.start("h9", 1)
    rack.wait_live(1)
    with shared_cache(rack, "h9", 1) as replaced:
        assert replaced.get("page") == b"for members"


def test_a_replacement_after_an_unfinished_removal_asks_for_the_devices_files(rack):
    folder = {
        path: path.read_bytes() for path in (rack.admin / "cluster.toml", rack.admin / "keys/head-1.key")
    }
    rack.tenure("host", "remove", "h1")
    for path, contents in folder.items():  # as if it had failed after the revocation
        path.write_bytes(contents)
    assert "the devices' machines" in rack.tenure("host", "replace", "h1").stdout


def edit(rack, member, *machines):
    """Sets h1's `share_cache` by hand, so that the copies under machines/ stay as they were."""
    file = rack.admin / "cluster.toml"
    file.write_text(re.sub(r"(head = 1\nshare_cache = )\w+", rf"\g<1>{json.dumps(member)}", file.read_text()))
    for machine in machines:
        shutil.copy(file, rack.top / machine)


def wait_saved(rack, machine, name, member):
    def is_saved():
        files = (json.loads(file.read_text()) for file in (rack.top / machine).rglob(name))
        return any((e["head"], e["share_cache"]) == (1, member) for f in files for e in f.get("members", []))

    wait_until(is_saved)


def opens(rack, head):
    try:
        with Cache(rack.top / f"h{head}", head, shared=True, timeout=10 * PATIENT) as cache:
            return cache.set("probe", b"value")
    except tenure.Unavailable as error:
        assert "no member" in str(error)
        return None


@pytest.fixture
def pair(start_rack):
    rack = start_rack(hosts=2, managers=1)
    admit(rack, "01")
    wait_saved(rack, "d0", "members.json", True)
    for head in 0, 1:
        shared_cache(rack, f"h{head}", head).close()
    return rack


@pytest.mark.parametrize("stopped", [False, True], ids=["running", "stopped"])
def test_a_replacement_with_an_old_file_admits_no_former_member(pair, stopped):
    if stopped:
        pair.power_off("d0")
    edit(pair, False, "d0")
    if stopped:
        pair.start("d0")
    wait_saved(pair, "m0", "policy.json", False)
    pair.power_off("m0")
    pair.power_off("d0")
    shutil.rmtree(pair.top / "d0")
    pair.install("d0")
    (pair.top / "d0/cluster.toml").touch()
    pair.start("d0")
    pair.start("m0")
    pair.wait_live(0, 1)
    wait_until(lambda: opens(pair, 0))
    assert not opens(pair, 1)
    wait_until(lambda: opens(pair, 1) is None)

    wait_saved(pair, "d0", "members.json", True)
    edit(pair, True, "d0")
    wait_until(lambda: ("config-differs", "Host h1") in problems(pair))
    edit(pair, False, "d0")
    wait_saved(pair, "d0", "members.json", False)
    pair.power_off("d0")
    edit(pair, True, "d0")
    pair.start("d0")
    pair.wait_live(0, 1)
    wait_until(lambda: opens(pair, 1))


def test_the_end_of_a_membership_reaches_a_device_that_keeps_its_old_file(pair):
    edit(pair, True, "m0")
    wait_saved(pair, "m0", "members.json", True)
    edit(pair, False, "m0")
    wait_until(lambda: opens(pair, 1) is None)
    edit(pair, True, "m0")
    wait_until(lambda: opens(pair, 1))


HANGING_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  while (access(HUNG, F_OK) == 0) usleep(10000);
  return syscall(SYS_fsync, file);
}
"""


@pytest.mark.release_only
def test_a_device_follows_its_file_while_its_disk_hangs(pair, tmp_path):
    hung, disk = tmp_path / "hung", tmp_path / "disk.so"
    run("cc", "-shared", "-fPIC", f'-DHUNG="{hung}"', "-xc", "-", "-o", disk, input=HANGING_SYNCS)
    pair.daemons["d0"].argv[:0] = ["env", f"LD_PRELOAD={disk}"]
    pair.daemons["d0"].restart()
    wait_until(lambda: opens(pair, 1))
    hung.touch()
    edit(pair, False, "d0")
    wait_saved(pair, "m0", "policy.json", False)
    edit(pair, True, "d0")
    wait_saved(pair, "m0", "policy.json", True)
    edit(pair, False, "d0")
    wait_until(lambda: opens(pair, 1) is None)
    hung.unlink()
    wait_saved(pair, "d0", "members.json", False)


def test_an_end_binds_though_the_manager_that_gets_it_never_knew_the_host(pair):
    text = (pair.admin / "cluster.toml").read_text()
    edit(pair, True, "m0")
    wait_saved(pair, "m0", "members.json", True)
    (pair.top / "m0/cluster.toml").write_text(text[: text.rindex("[[host]]")])
    (saved,) = (pair.top / "m0").rglob("members.json")
    wait_until(lambda: len(json.loads(saved.read_text())["members"]) == 1)
    edit(pair, False, "m0")
    wait_until(lambda: opens(pair, 1) is None)


def test_a_second_end_binds_though_the_manager_that_gets_it_still_has_the_first(pair):
    edit(pair, False, "m0", "d0")
    for machine in "m0", "d0":
        wait_saved(pair, machine, "members.json", False)
    edit(pair, True, "d0")
    wait_saved(pair, "m0", "policy.json", True)
    edit(pair, False)
    replace(pair.top / "m0/cluster.toml", (pair.admin / "cluster.toml").read_text())
    wait_until(lambda: opens(pair, 1) is None)


def replace(file, text):
    file.with_name("next").write_text(text)
    file.with_name("next").replace(file)


def test_under_up_an_end_is_undone_by_putting_the_earlier_file_back(configure):
    cluster = configure(hosts=1)
    cluster.set_config("host", 0, share_cache=True)
    cluster.up()
    file = cluster.dir / "cluster.toml"

    def wait_followed(member):
        def said():
            return [json.loads(f.read_text())["members"][0] for f in cluster.dir.rglob("members.json")]

        daemons = len(cluster.devices) + len(cluster.managers)
        wait_until(lambda: [entry["share_cache"] for entry in said()] == [member] * daemons)
        return said()

    wait_followed(True)
    earlier = shutil.copy2(file, cluster.dir / "earlier")
    replace(file, file.read_text().replace("share_cache = true", "share_cache = false"))
    assert all(entry["edited"] for entry in wait_followed(False))
    earlier.replace(file)
    wait_followed(True)
    with Cache(cluster.dir, 0, shared=True, timeout=10 * PATIENT) as cache:
        assert cache.set("probe", b"value")


@pytest.mark.release_only
@pytest.mark.parametrize("readmitted", [True, False], ids=["readmitted", "set up from an old file"])
def test_a_devices_upgrade_lets_a_former_member_stay_only_if_it_was_let_in_again(start_rack, readmitted):
    rack = start_rack(hosts=2, managers=1)
    if run("stat", "--format=%W", rack.top).stdout.strip() == "0":
        pytest.skip("this file system does not say when a file was made")
    admit(rack, "01")
    edit(rack, True, "m0")
    wait_saved(rack, "m0", "members.json", True)
    rack.power_off("d0")
    edit(rack, False, "m0")
    wait_saved(rack, "m0", "policy.json", False)
    shutil.rmtree(rack.top / "d0")
    rack.install("d0")
    if readmitted:
        edit(rack, False, "d0")
    (rack.top / "d0/cluster.toml").touch()
    device = rack.daemons["d0"]
    device.argv[0] = build(PREVIOUS) / "bin" / "tenure"
    device.start()
    wait_until(lambda: [d["state"] for d in rack.status().get("devices", [])] == ["serving"])
    if readmitted:
        edit(rack, True, "d0")
        os.utime(rack.top / "d0/cluster.toml", (time.time(),) * 2)  # the kernel's own stamps are coarse

    device.argv[0] = TENURE
    device.restart()
    wait_saved(rack, "d0", "members.json", True)
    rack.wait_live(0, 1)
    wait_until(lambda: opens(rack, 0))
    wait_until(lambda: opens(rack, 1) is (True if readmitted else None))


@pytest.mark.xfail(reason="the copy looks like the edit that readmits it", raises=AssertionError)
def test_an_old_file_that_is_copied_over_a_newer_one_readmits_nobody(pair):
    old = shutil.copy2(pair.top / "d0/cluster.toml", pair.top / "old.toml")
    edit(pair, False, "d0")
    wait_saved(pair, "m0", "policy.json", False)
    wait_until(lambda: opens(pair, 1) is None)
    shutil.copy(old, pair.top / "d0/cluster.toml")
    assert not watch(lambda: opens(pair, 1), 120)


@pytest.mark.release_only
@pytest.mark.xfail(reason="no machine's last file says `false` any more", raises=pytest.fail.Exception)
def test_true_readmits_a_host_after_the_one_machine_that_had_its_end_is_replaced(pair):
    edit(pair, True, "m0")
    wait_saved(pair, "m0", "members.json", True)
    edit(pair, False, "d0")
    wait_saved(pair, "m0", "policy.json", False)
    pair.power_off("d0")
    shutil.rmtree(pair.top / "d0")
    pair.install("d0")
    pair.start("d0")
    pair.wait_live(0, 1)
    wait_saved(pair, "d0", "members.json", True)
    wait_until(lambda: opens(pair, 1) is None)
    edit(pair, True, "d0", "m0")
    if not watch(lambda: opens(pair, 1), 10):
        pytest.fail("the host stays out")
