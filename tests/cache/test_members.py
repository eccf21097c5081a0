"""Membership of the pool-wide cache is a host's, and not its head's. No device here gets a new file."""

import re

import pytest

import tenure
from fixtures import PATIENT
from harness import wait_until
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
