"""A spare machine is given a device's place at another address, while host 0 keeps the old one."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from faults import dead, paused
from harness import is_kept, kept_claim, wait_until, watch
from spares import Spare, is_fenced


@pytest.fixture
def start_spare(start_rack, configure):
    def begin(devices=1, managers=1):
        rack = start_rack(hosts=2, devices=devices, managers=managers)
        return Spare(rack, configure()).start()

    return begin


@pytest.mark.parametrize("devices", [1, 2])
def test_the_spare_never_serves_and_can_join_as_a_new_device(start_spare, devices):
    spare = start_spare(devices)
    with dead(spare.rack.daemons["m0"]):
        spare.tell("admin", "m0", "h1")
    wait_until(spare.is_named, timeout=60)
    ban = spare.rack.tenure("ban", "h1", "--timeout", "1s", "--json", check=False)
    assert ban.returncode == 1 and 0 in json.loads(ban.stdout)["unreachable"]
    assert wait_until(spare.state) != "serving" and spare.claim.read(0, 4) == b"kept"
    spare.rack.power_off("d0")
    assert not watch(lambda: spare.state() == "serving", 3)
    assert "`tenure device add`" in spare.rack.tenure("health", check=False).stdout
    spare.withdraw("admin")
    spare.replace("m0", "h1")
    spare.rack.tenure("unban", "h1", "--timeout", "60s")
    assert is_kept(kept_claim(spare.rack.connect("h1")))


def test_a_rotation_does_not_begin_on_the_spare(start_spare):
    spare = start_spare()
    spare.tell("admin", "m0")
    wait_until(lambda: spare.state() == "unnamed", timeout=60)
    done = spare.rack.tenure("keys", "rotate", check=False)
    assert done.returncode == 1 and "nothing was changed" in done.stderr and "device add" in done.stderr


def test_neither_a_drain_nor_the_list_of_quotas_takes_the_spares_word(start_spare):
    spare = start_spare(devices=2)
    rack = spare.rack
    held = [spare.worker.claim(300, wait=True, timeout=60) for _ in range(2)]
    with ThreadPoolExecutor() as threads:
        drain = threads.submit(rack.tenure, "device", "drain", 0, "--wait", "4s", check=False)
        wait_until(lambda: spare.state() != "serving")
        spare.tell("admin")
        assert drain.result().returncode == 1
    assert rack.tenure("quota", check=False).returncode == 1
    assert not any(map(is_fenced, held))


def test_an_add_with_an_id_does_not_take_the_spares_word(start_spare):
    spare = start_spare(devices=2)
    fabric = tenure.Fabric(spare.rack.admin)
    devices = {name: fabric.add(1, "tag", 200, id=name, timeout=60).device for name in "ab"}
    spare.tell("admin")
    wait_until(lambda: spare.state() not in (None, "unreachable"), timeout=60)
    with pytest.raises(tenure.Unavailable, match="device 0"):
        fabric.add(1, "tag", 200, id=min(devices, key=devices.get), timeout=60)


def test_an_address_that_was_changed_by_mistake_costs_no_claim(start_spare):
    spare = start_spare()
    with paused(spare.rack.daemons["d0"]):
        spare.tell("admin", "m0")
        wait_until(lambda: spare.state() == "unnamed", timeout=60)
    wait_until(spare.is_named, timeout=60)
    spare.tell("admin", "m0", back=True)
    spare.rack.tenure("quota", "h1", "1GiB", "--timeout", "60s")
    assert spare.claim.read(0, 4) == b"kept"


def test_a_command_with_the_new_address_does_not_admit_the_spare(start_spare):
    spare = start_spare(devices=2)
    spare.tell("admin")
    wait_until(spare.state)
    assert spare.rack.tenure("quota", "h1", "1GiB", "--timeout", "2s", check=False).returncode == 1
    assert spare.state() != "serving"


def test_a_managers_old_disk_spares_a_replacement_that_began_a_new_policy(start_spare):
    spare = start_spare()
    rack, manager = spare.rack, spare.rack.daemons["m0"]
    rack.tenure("quota", "h0", "1GiB", "--timeout", "60s")
    rack.power_off("d0")  # its next memory is admitted with a higher counter floor
    rack.start("d0")
    rack.wait_live(0)
    state = rack.top / "m0" / "manager-0"
    with paused(rack.daemons["d0"]):
        with dead(manager):
            state.rename(rack.top / "old-disk")
            spare.tell("admin", "m0", "h1")
        rack.wait_live(1)
        claim = kept_claim(rack.connect("h1"))
        manager.kill()
    shutil.rmtree(state)
    (rack.top / "old-disk").rename(state)
    manager.start()
    wait_until(lambda: spare.state(at="d0") not in (None, "serving"), timeout=60)
    assert is_kept(claim)


def test_a_copy_of_a_folder_is_no_rival_of_the_original(configure, tmp_path):
    original, copy = configure().start(), configure()
    wait_until((original.managers[0].disk / "servers.json").exists)
    shutil.copytree(original.dir / "keys", copy.dir / "keys", dirs_exist_ok=True)
    shutil.copytree(original.managers[0].disk, copy.dir / "manager-0")
    claim = kept_claim(original.connect(0))
    assert is_kept(kept_claim(copy.start().connect(0))) and is_kept(claim)


def test_a_ban_reaches_a_former_server_that_still_serves_and_spares_the_other_hosts(start_spare):
    spare = start_spare(devices=2)
    rack = spare.rack
    spare.tell("admin", "m0")
    assert rack.tenure("ban", "h1", "--timeout", "2s", check=False).returncode == 1
    wait_until(lambda: rack.status("d0")["hosts"][1]["state"] == "banned", timeout=60)
    assert spare.claim.read(0, 4) == b"kept"


@pytest.mark.release_only
def test_the_spare_stays_out_of_use_though_no_manager_can_find_the_old_server(start_spare):
    spare = start_spare()
    with dead(spare.rack.daemons["m0"]):
        spare.tell("admin", "m0", "h1")
        next((spare.rack.top / "m0").rglob("servers.json")).unlink()
    assert not watch(lambda: spare.state() == "serving", 5), "block numbers can have two holders"
    assert "tenure device add" in spare.rack.tenure("health", check=False).stdout


def test_the_former_command_names_the_steps_that_replace_it(configure):
    done = configure().tenure("device", "move", 0, "--from", "a:1", check=False)
    assert done.returncode == 2
    assert re.search("`tenure device add .*`tenure device drain N`.*`tenure device remove N`", done.stderr)


@pytest.mark.parametrize("devices", [1, 3])
def test_up_follows_addresses_that_were_edited_while_it_was_down(configure, devices):
    cluster = configure(devices=devices, size="3GiB").up()
    cluster.tenure("ban", 1, "--timeout", "60s")
    file = cluster.dir / "cluster.toml"
    for _ in range(2):
        cluster.tenure("down")
        for old, new in zip(
            cluster.config["device"], configure(devices=devices).config["device"], strict=True
        ):
            file.write_text(file.read_text().replace(old["address"], new["address"]))
        assert [host["state"] for host in cluster.up().status()["hosts"]] == ["live", "banned"]


def test_replacements_get_the_new_address_of_a_server_that_kept_its_memory(start_rack):
    rack = start_rack()
    claim, old = kept_claim(rack.connect("h0")), rack.status()["devices"][0]["address"]
    for file in (rack.top / name / "cluster.toml" for name in ("admin", "d0", "m0", "h0")):
        file.write_text(file.read_text().replace(old, old.replace("127.0.0.1", "localhost")))
    rack.tenure("quota", "h0", "1GiB", "--timeout", "60s")
    assert not any(old in file.read_text() for file in rack.admin.rglob("cluster.toml"))
    assert is_kept(claim)
