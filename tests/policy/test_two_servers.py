"""A device is started on a spare machine while its old server runs, and host 0 keeps the old address."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from faults import dead, paused
from harness import is_kept, kept_claim, wait_until, watch


def is_fenced(claim):
    try:
        claim.read(0, 4)
    except tenure.Fenced:
        return True
    return False


class Move:
    def __init__(self, rack, port):
        self.rack, self.port = rack, port
        self.old = re.search(r'(?m)^address = "(.*)"', (rack.admin / "cluster.toml").read_text())[1]
        self.worker = rack.connect("h0")
        self.claim = self.worker.claim(8)
        self.claim.write(0, b"kept")
        wait_until(
            lambda: any(self.old in file.read_text() for file in (rack.top / "m0").rglob("servers.json"))
        )
        shutil.copytree(rack.folder_for("d0"), rack.top / "spare")
        self.tell("spare")
        file = rack.top / "spare/cluster.toml"
        file.write_text(re.sub(r"(?m)^http = .*\n", "", file.read_text()))
        rack.run("spare", "pool", "--index", 0)

    def tell(self, *names, back=False):
        ports = [f':{self.old.split(":")[1]}"', f':{self.port}"']
        for file in (self.rack.top / name / "cluster.toml" for name in names):
            file.write_text(file.read_text().replace(*(reversed(ports) if back else ports)))

    def order(self, *how):
        wait_until(lambda: self.state() not in (None, "unreachable"), timeout=60)
        self.rack.tenure("device", "move", 0, *how, "--timeout", "60s")
        wait_until(lambda: self.state() == "serving", timeout=60)

    def force(self, *told, back=False):
        self.tell(*told, back=back)
        self.order("--force")

    def is_named(self):
        return f"still runs at {self.old}" in self.rack.tenure("health", check=False).stdout

    def state(self, at="admin"):
        return self.rack.status(at).get("devices", [{}])[0].get("state")

    def is_fenced(self):
        return is_fenced(self.claim)


@pytest.fixture
def move(start_rack, configure):
    def begin(devices=1, managers=1):
        rack = start_rack(hosts=2, devices=devices, managers=managers)
        return Move(rack, configure().config["device"][0]["address"].split(":")[1])

    return begin


@pytest.mark.parametrize("devices", [1, 2])
def test_the_spare_serves_only_once_the_old_server_has_stopped(move, devices):
    move = move(devices)
    with dead(move.rack.daemons["m0"]):
        move.tell("admin", "m0", "h1")
    wait_until(move.is_named, timeout=60)
    ban = move.rack.tenure("ban", "h1", "--timeout", "1s", "--json", check=False)
    assert ban.returncode == 1 and 0 in json.loads(ban.stdout)["unreachable"]
    assert wait_until(move.state) != "serving" and move.claim.read(0, 4) == b"kept"
    move.order("--from", move.old)
    assert move.state(at="d0") == "unnamed"
    move.rack.tenure("unban", "h1", "--timeout", "60s")
    move.rack.wait_live(1)


def test_a_rotation_does_not_begin_on_the_spare(move):
    move = move()
    move.tell("admin", "m0")
    wait_until(lambda: move.state() == "unnamed", timeout=60)
    done = move.rack.tenure("keys", "rotate", check=False)
    assert done.returncode == 1 and "nothing was changed" in done.stderr and "device move" in done.stderr


def test_neither_a_drain_nor_the_list_of_quotas_takes_the_spares_word(move):
    move = move(devices=2)
    rack = move.rack
    held = [move.worker.claim(300, wait=True, timeout=60) for _ in range(2)]
    with ThreadPoolExecutor() as threads:
        drain = threads.submit(rack.tenure, "device", "drain", 0, "--wait", "4s", check=False)
        wait_until(lambda: move.state() != "serving")
        move.tell("admin")
        assert drain.result().returncode == 1
    assert rack.tenure("quota", check=False).returncode == 1
    assert not any(map(is_fenced, held))


def test_an_add_with_an_id_does_not_take_the_spares_word(move):
    move = move(devices=2)
    fabric = tenure.Fabric(move.rack.admin)
    devices = {name: fabric.add(1, "tag", 200, id=name, timeout=60).device for name in "ab"}
    move.tell("admin")
    wait_until(lambda: move.state() not in (None, "unreachable"), timeout=60)
    with pytest.raises(tenure.Unavailable, match="device 0"):
        fabric.add(1, "tag", 200, id=min(devices, key=devices.get), timeout=60)


def test_an_address_that_was_changed_by_mistake_costs_no_claim(move):
    move = move()
    with paused(move.rack.daemons["d0"]):
        move.tell("admin", "m0")
        wait_until(lambda: move.state() == "unnamed", timeout=60)
    wait_until(move.is_named, timeout=60)
    move.tell("admin", "m0", back=True)
    move.rack.tenure("quota", "h1", "1GiB", "--timeout", "60s")
    assert move.claim.read(0, 4) == b"kept"


def test_an_old_server_that_was_out_of_reach_is_shut_when_it_answers(move):
    move = move()
    with paused(move.rack.daemons["d0"]):
        move.force("admin", "m0", "h1")
        move.rack.wait_live(1)
        kept = move.rack.connect("h1").claim(8)
    wait_until(move.is_fenced, timeout=60)
    with pytest.raises(tenure.Unavailable):
        move.worker.claim(1, timeout=1)
    assert kept.read(0, 1) == b"\0"


def test_a_command_with_the_new_address_does_not_admit_the_spare(move):
    move = move(devices=2)
    move.tell("admin")
    wait_until(move.state)
    assert move.rack.tenure("quota", "h1", "1GiB", "--timeout", "2s", check=False).returncode == 1
    assert move.state() != "serving"


def replace_behind_a_managers_back(move):
    """Returns claims on both devices. Manager 1 and the old server are away, and have the old address."""
    move.force("admin", "m0", "m2", "h1")
    worker = move.rack.connect("h1")
    return [worker.claim(300, wait=True, timeout=60) for _ in range(2)]


@pytest.mark.release_only
@pytest.mark.parametrize("boots", [False, True])
def test_a_manager_with_the_old_address_cannot_bring_back_the_old_server(move, boots):
    move = move(devices=2, managers=3)
    rack, daemons = move.rack, move.rack.daemons
    move.claim.release()
    with dead(daemons["m1"]):
        with paused(daemons["d0"]):
            claims = replace_behind_a_managers_back(move)
        if boots:
            rack.power_off("d0")
            rack.start("d0")
    wait_until(lambda: move.state(at="m1") == "unnamed", timeout=60)
    wait_until(
        lambda: "Manager 1 does not reach device 0" in rack.tenure("health", check=False).stdout, timeout=60
    )
    with dead(daemons["m0"], daemons["m2"]):
        assert not watch(lambda: move.state(at="m1") == "serving", 7)
    assert not watch(lambda: move.state() != "serving", 2)
    assert [claim.read(0, 1) for claim in claims] == [b"\0"] * 2


@pytest.mark.release_only
def test_a_device_can_return_to_a_server_that_was_shut(move):
    move = move()
    with paused(move.rack.daemons["d0"]):
        move.force("admin", "m0", "h1")
    wait_until(move.is_fenced, timeout=60)
    with paused(move.rack.daemons["spare"]):
        move.force("admin", "m0", back=True)
        claim = move.worker.claim(1, wait=True, timeout=60)
    wait_until(lambda: move.state(at="spare") not in (None, "serving"), timeout=60)
    assert claim.read(0, 1) == b"\0"


@pytest.mark.release_only
def test_an_old_file_on_a_new_manager_and_one_host_does_not_shut_the_replacement(move):
    move = move(managers=2)
    rack, daemons = move.rack, move.rack.daemons
    file = rack.top / "m1/manager-1/servers.json"
    with dead(daemons["d0"]):
        with dead(daemons["m1"]):
            shutil.rmtree(file.parent)
            move.tell("admin", "m0", "m1", "h1")
        move.order("--force")
        rack.wait_live(1)
        claim = kept_claim(rack.connect("h1"))
        wait_until(file.exists, timeout=60)
        daemons["m0"].kill()
    move.tell("admin", "m1", back=True)
    wait_until(lambda: "still runs at" in rack.tenure("health", check=False).stdout, timeout=60)
    assert is_kept(claim) and move.state() != "serving"


def test_a_managers_old_disk_spares_a_replacement_that_began_a_new_policy(move):
    move = move()
    rack, manager = move.rack, move.rack.daemons["m0"]
    rack.tenure("quota", "h0", "1GiB", "--timeout", "60s")
    rack.power_off("d0")  # its next memory is admitted with a higher counter floor
    rack.start("d0")
    rack.wait_live(0)
    state = rack.top / "m0" / "manager-0"
    with paused(rack.daemons["d0"]):
        with dead(manager):
            state.rename(rack.top / "old-disk")
            move.tell("admin", "m0", "h1")
        rack.wait_live(1)
        claim = kept_claim(rack.connect("h1"))
        manager.kill()
    shutil.rmtree(state)
    (rack.top / "old-disk").rename(state)
    manager.start()
    wait_until(lambda: move.state(at="d0") not in (None, "serving"), timeout=60)
    assert is_kept(claim)


def test_a_copy_of_a_folder_is_no_rival_of_the_original(configure, tmp_path):
    original, copy = configure().start(), configure()
    wait_until((original.managers[0].disk / "servers.json").exists)
    shutil.copytree(original.dir / "keys", copy.dir / "keys", dirs_exist_ok=True)
    shutil.copytree(original.managers[0].disk, copy.dir / "manager-0")
    claim = kept_claim(original.connect(0))
    assert is_kept(kept_claim(copy.start().connect(0))) and is_kept(claim)


def test_a_ban_reaches_a_former_server_that_still_serves_and_spares_the_other_hosts(move):
    move = move(devices=2)
    rack = move.rack
    move.tell("admin", "m0")
    assert rack.tenure("ban", "h1", "--timeout", "2s", check=False).returncode == 1
    wait_until(lambda: rack.status("d0")["hosts"][1]["state"] == "banned", timeout=60)
    assert move.claim.read(0, 4) == b"kept"


def ban_on_the_spare(move):
    """Then the spare dies, and all but the manager are given the old address again."""
    move.force("admin", "m0", "h1")
    move.rack.wait_live(1)
    move.rack.tenure("ban", "h1", "--timeout", "60s")
    move.rack.daemons["spare"].kill()
    move.tell("admin", "h1", back=True)


def test_a_device_that_returns_to_its_first_memory_gets_a_ban_before_the_manager_is_told(move):
    move = move()
    with dead(move.rack.daemons["d0"]):
        ban_on_the_spare(move)
    # Only this server can have told of the ban, but it cannot say that the named one has it.
    wait_until(lambda: (move.state(), move.rack.state_of(1)) == ("unnamed", "banning"), timeout=60)


@pytest.mark.release_only
def test_a_device_that_returns_to_its_first_memory_keeps_a_ban_with_no_manager(move):
    move = move()
    with dead(move.rack.daemons["d0"]):
        ban_on_the_spare(move)
        move.rack.daemons["m0"].kill()
    assert not watch(lambda: move.rack.state_of(1) == "live", 30), "the banned host is served"


@pytest.mark.release_only
def test_an_old_server_that_no_manager_can_find_stops_serving(move):
    move = move()
    with dead(move.rack.daemons["m0"]):
        move.tell("admin", "m0", "h1")
        next((move.rack.top / "m0").rglob("servers.json")).unlink()
    assert not watch(lambda: move.state() == "serving", 5), "block numbers can have two holders"
    assert "tenure device move" in move.rack.tenure("health", check=False).stdout
    move.order("--from", move.old)
    assert move.is_fenced()


def force_and_forget(move, *told):
    with dead(move.rack.daemons["m0"]):
        move.tell("admin", "m0", *told)
        next((move.rack.top / "m0").rglob("servers.json")).unlink()
    move.order("--force")


@pytest.mark.release_only
@pytest.mark.parametrize(("devices", "told"), [(1, ["h1"]), (2, [])])
def test_an_old_server_that_was_forced_out_and_that_no_manager_can_find_stops_serving(move, devices, told):
    move = move(devices)
    force_and_forget(move, *told)
    wait_until(move.is_fenced, timeout=5 if told else 12)  # an agent with no new address asks every 5 s
    move.rack.tenure("audit", "--device", 0, at="d0")


@pytest.mark.release_only
@pytest.mark.xfail(reason="to the old server, managers that have left it seem dead", raises=AssertionError)
def test_an_old_server_stops_serving_though_nobody_who_reaches_it_has_heard_of_the_move(move):
    move = move()
    force_and_forget(move)
    assert watch(move.is_fenced, 5), "block numbers can have two holders"


def reboot_the_old_server_beside_an_empty_manager(move):
    """Returns the server's state once that manager, which has its address, has answered it."""
    rack, state = move.rack, move.rack.top / "m0/manager-0"
    rack.daemons["h1"].kill()  # it has heard of the move
    rack.power_off("m0")
    shutil.rmtree(state)
    move.tell("m0", back=True)
    rack.power_off("d0")
    for name in "d0", "m0":
        rack.start(name)
    wait_until(lambda: (state / "policy.json").exists() and "managers" in (state / "policy.json").read_text())
    wait_until(lambda: move.state(at="m0") in ("serving", "unnamed"), timeout=60)
    return move.state(at="m0")


def test_an_empty_manager_founds_no_second_pool_on_an_old_server_that_has_rebooted(move):
    move = move()
    move.tell("admin", "m0", "h1")
    move.order("--from", move.old)
    move.rack.daemons["d0"].stop()
    assert reboot_the_old_server_beside_an_empty_manager(move) == "unnamed"
    assert "tenure device move" in move.rack.tenure("health", at="m0", check=False).stdout
    assert move.state(at="m0") == "unnamed"
    move.rack.power_off("spare")
    move.force("admin", back=True)
    move.rack.daemons["d0"].stop()
    assert reboot_the_old_server_beside_an_empty_manager(move) == "serving"


@pytest.mark.release_only
def test_a_managers_old_disk_lifts_no_ban_after_a_forced_move_back(move):
    move = move()
    rack, file = move.rack, move.rack.top / "m0/manager-0/policy.json"
    move.tell("admin", "m0", "h1")
    move.order("--from", move.old)
    for command in ["ban", "unban"] * 3:
        rack.tenure(command, "h1", "--timeout", "60s")
    disk = file.read_bytes()
    rack.daemons["d0"].stop()
    reboot_the_old_server_beside_an_empty_manager(move)
    rack.power_off("spare")
    move.force("admin", back=True)
    rack.tenure("ban", "h1", "--timeout", "60s")
    with dead(rack.daemons["m0"]):
        file.write_bytes(disk)
    rack.tenure("quota", "h0", "1GiB", "--timeout", "60s")  # so the manager has merged its disk
    assert rack.state_of(1) == "banned"


@pytest.mark.release_only
@pytest.mark.xfail(reason="new memory yields to any name that a manager has", raises=AssertionError)
def test_a_lone_manager_with_a_disk_from_before_the_move_does_not_name_a_rebooted_old_server(move):
    move = move()
    rack, file = move.rack, move.rack.top / "m0/manager-0/policy.json"
    rack.tenure("quota", "h0", "1GiB", "--timeout", "60s")
    disk = file.read_bytes()
    move.tell("admin", "m0", "h1")
    move.order("--from", move.old)
    rack.daemons["d0"].stop()
    for name in "h0", "h1", "m0", "d0":
        rack.power_off(name)
    file.write_bytes(disk)
    file.with_name("servers.json").unlink()
    move.tell("m0", back=True)
    for name in "d0", "m0":
        rack.start(name)
    assert not watch(lambda: move.state(at="m0") == "serving", 60)


@pytest.mark.release_only
@pytest.mark.xfail(reason="neither has anything that was written after the move", raises=AssertionError)
def test_an_empty_manager_founds_no_second_pool_on_a_server_that_was_off_when_it_was_forced_out(move):
    move = move()
    move.rack.power_off("d0")
    move.force("admin", "m0", "h1")
    assert reboot_the_old_server_beside_an_empty_manager(move) == "unnamed"


@pytest.mark.parametrize(
    ("how", "complaint"),
    [
        ([], "either"),
        (["--force", "--from", "a:1"], "either"),
        (["--from", "nowhere"], "nowhere"),
        (["--force"], "start the device's new server"),
    ],
)
def test_a_move_says_what_it_lacks(configure, how, complaint):
    done = configure().tenure("device", "move", 0, *how, check=False)
    assert done.returncode != 0 and complaint in done.stderr


def test_up_needs_no_move_after_an_address_was_edited(configure):
    cluster = configure().up()
    cluster.tenure("ban", 1, "--timeout", "60s")
    cluster.tenure("down")
    old, new = (each.config["device"][0]["address"] for each in (cluster, configure()))
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace(old, new))
    assert [host["state"] for host in cluster.up().status()["hosts"]] == ["live", "banned"]


def test_replacements_get_the_address_that_a_device_was_moved_to(move):
    move = move()
    move.tell("admin", "m0")
    move.order("--from", move.old)
    assert not any(move.old in file.read_text() for file in move.rack.admin.rglob("cluster.toml"))
