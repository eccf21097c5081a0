"""`tenure keys rotate` goes by what the devices say, whatever has become of the admin folder."""

import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from harness import ROOT, TENURE, run, wait_until
from test_membership import files_of
from test_up_spares_claims import is_kept, kept_claim


def reach_step_2(rack, *behind):
    rack.asks_for(1, "d0")
    rack.renew("d0")
    rack.asks_for(2, *behind)


def test_a_leak_check_with_the_new_key_is_not_taken_for_the_agent(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.renew("m0")
    rack.asks_for(2, "h0")
    rack.tenure("check", "--head", "h0")
    assert rack.rotate() == (2, ["h0"])


def test_a_host_that_comes_back_with_its_old_key_is_named_before_the_device(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.power_off("h0")
    rack.renew("m0")
    rack.tenure("fence", "h0")
    rack.asks_for(3, "d0")
    rack.start("h0")
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        assert rack.rotate() == (3, ["h0"])
        rack.renew("h0")
        rack.asks_for(3, "d0")
        rack.renew("d0")
        rack.asks_for(0)
        assert is_kept(claim)


def test_a_host_that_was_just_shut_out_keeps_the_rotation_from_ending(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.power_off("h0")
    rack.renew("m0")
    rack.tenure("fence", "h0")
    rack.asks_for(3, "d0")
    rack.start("h0")
    rack.wait_live(0)
    rack.renew("d0")
    rack.asks_for(3, "h0")


def test_the_last_step_ends_only_when_the_device_says_so(start_rack):
    rack = start_rack()
    reach_step_2(rack, "m0", "h0")
    rack.renew("m0", "h0")
    rack.asks_for(3, "d0")
    # No connection with this key succeeds, as none does that is lost. The device admits the true one still.
    spoil(rack.admin / "keys" / "root.old.key")
    assert rack.tenure("keys", "rotate", check=False).returncode == 1
    assert (rack.admin / "keys" / "root.old.key").exists()


def spoil(key):
    text = key.read_text()
    key.write_text(text[:-2] + ("1" if text[-2] == "0" else "0") + "\n")


@pytest.mark.parametrize("command", [("keys", "rotate"), ("host", "replace", "h0"), ("host", "add", "h1")])
def test_a_wrong_root_key_is_refused(start_rack, command):
    rack = start_rack()
    spoil(rack.admin / "keys" / "root.key")
    before = files_of(rack.admin)
    assert "do not belong together" in rack.tenure(*command, check=False).stderr
    assert files_of(rack.admin) == before
    assert rack.state_of(0) == "live"


def test_no_rotation_begins_while_a_device_is_away(start_rack):
    rack = start_rack(devices=2)
    rack.daemons["d1"].stop()
    before = files_of(rack.admin)
    assert "device 1 does not" in rack.tenure("keys", "rotate", check=False).stderr
    assert files_of(rack.admin) == before


def test_a_retired_devices_machine_has_no_root_key_and_gets_none(start_rack):
    rack = start_rack(devices=2)
    rack.tenure("device", "remove", 1)
    assert not list(rack.folder_for("d1").glob("keys/*"))
    # As version 0.3 left it.
    shutil.copy(rack.admin / "keys" / "root.key", rack.folder_for("d1") / "keys")
    rack.asks_for(1, "d0")
    rack.tenure("host", "add", rack.folder_for("d1").name)
    assert [key.name for key in rack.folder_for("d1").glob("keys/*")] == ["head-1.key"]


def miss_a_replacement(rack):
    rack.power_off("h0")
    rack.tenure("host", "replace", "h0")
    rack.install("h0")
    rack.start("h0")


def miss_an_addition(rack):
    rack.tenure("host", "add", "h1")
    rack.start("h1")
    rack.wait_live(1)


def miss_a_rotations_start(rack):
    reach_step_2(rack, "m0", "h0")
    rack.renew("h0")


@pytest.mark.parametrize("miss", [miss_a_replacement, miss_an_addition, miss_a_rotations_start])
def test_an_old_admin_folder_is_refused(start_rack, miss):
    rack = start_rack()
    rack.back_up()
    miss(rack)
    rack.restore()
    before = files_of(rack.admin)
    assert "out of date" in rack.tenure("keys", "rotate", check=False).stderr
    assert files_of(rack.admin) == before


@pytest.mark.release_only  # the copy of the program must run by itself
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")
def test_what_root_writes_stays_the_owners():
    with tempfile.TemporaryDirectory() as scratch:
        shutil.chown(scratch, "nobody", "nogroup")
        pool, program = Path(scratch, "pool"), shutil.copy(TENURE, scratch)
        as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        try:
            run(*as_nobody, program, "up", "--hosts=1", "--size=1GiB", "--detach", "--dir", pool)
            run(program, "host", "add", "later", "--dir", pool)
            run(program, "keys", "rotate", "--dir", pool, timeout=300)
            assert {file.owner() for file in files_of(pool)} == {"nobody"}
            wait_until(lambda: run(program, "health", "--dir", pool, check=False).returncode == 0)
        finally:
            run(program, "down", "--dir", pool)


# A stand-in for scp, from a "machine" that is a folder here.
FROM_A_MACHINE = """
scp() { local at=${2#root@}; cp -p "${at%%:*}"/${at#*:/var/lib/tenure/} "$3"; }
"""


def rotate_to_the_end(rack):
    renewed = set()

    def is_done():
        step, names = rack.rotate()
        rack.renew(*(name for name in names if (step, name) not in renewed))
        renewed.update((step, name) for name in names)
        return step == 0

    wait_until(is_done, timeout=120)


@pytest.mark.parametrize("miss", [miss_a_replacement, miss_a_rotations_start, rotate_to_the_end])
def test_the_runbook_restores_an_admin_folder_that_can_rotate(start_rack, miss):
    section = (ROOT / "docs" / "runbook.md").read_text().partition("## Backing up the admin folder")[2]
    for said, meant in {"rack": "admin", "pool-a": "d0", "ctl-a": "m0", "gpu-{01..64}": "h0"}.items():
        section = section.replace(said, meant)
    back_up, restore = re.findall(r"```sh norun\n(.*?)```", section, re.S)[:2]
    rack = start_rack()
    run("bash", "-ec", back_up, cwd=rack.top)
    assert (rack.top / "admin.tar.gz").stat().st_mode & 0o777 == 0o600
    miss(rack)
    with rack.connect("h0") as worker:
        claim = kept_claim(worker)
        wait_until(lambda: rack.tenure("health", check=False).returncode == 0)
        shutil.rmtree(rack.admin)
        path = f"{TENURE.parent}:{os.environ['PATH']}"
        run("bash", "-ec", FROM_A_MACHINE + restore, cwd=rack.top, env={"PATH": path})
        before = (rack.admin / "keys" / "root.key").read_text()
        rotate_to_the_end(rack)
        assert (rack.top / "d0" / "keys" / "root.key").read_text() != before
        assert is_kept(claim)


def test_an_admin_folder_with_no_managers_key_keeps_the_pools_name(start_rack):
    rack = start_rack()
    rack.tenure("quota", "h0", "1GiB")
    (rack.admin / "keys" / "managers.key").unlink()
    rotate_to_the_end(rack)
    assert not list(rack.top.glob("m0/manager-0/*another*"))


def test_a_manager_with_a_devices_keys_takes_up_the_next_root(start_rack):
    rack = start_rack()
    shutil.rmtree(rack.folder_for("m0"))
    rack.folder_for("m0").mkdir()
    shutil.rmtree(rack.top / "m0" / "keys")
    (rack.top / "m0" / "keys").symlink_to(rack.top / "d0" / "keys")
    rotate_to_the_end(rack)
