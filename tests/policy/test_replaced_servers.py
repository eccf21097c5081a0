"""Whatever a device's old server does after its replacement, no block number has two holders."""

import contextlib
import json
import select
import shutil
import socket
import socketserver
import threading

import pytest

import racks
import tenure
from faults import dead, paused, when_granted
from harness import TENURE, is_kept, kept_claim, wait_until, watch
from releases import V0_5_1, build, programs_of
from spares import Spare, is_fenced


@pytest.fixture
def spare_for(start_rack, configure):
    return lambda devices=1, managers=1: Spare(start_rack(2, devices, managers), configure())


def claim_all(worker):
    claims = [worker.claim(8, wait=True, timeout=60)]
    with contextlib.suppress(tenure.Refused):
        while True:
            claims.append(worker.claim(8, timeout=60))
    return claims


def assert_both_grant_and_no_number_twice(on_old, on_new):
    claims = claim_all(on_old) + claim_all(on_new)
    blocks = [block for claim in claims for block in claim.blocks]
    assert len(blocks) == len(set(blocks)) > 2000, "block numbers have two holders, or some were not granted"


def replace_unbeknown_to_the_old_server(spare):
    """Only host 0 still reaches that."""
    rack, managers = spare.rack, [name for name in spare.rack.names if name[0] == "m"]
    with dead(*(rack.daemons[name] for name in [*managers, "h1"])):
        for name in "admin", "h1", *managers:
            file = rack.top / name / "cluster.toml"
            file.write_text(file.read_text().replace(spare.old, "127.0.0.1:1"))
        for file in rack.top.rglob("servers.json"):
            file.unlink()
    spare.replace("h1", *managers)


@pytest.mark.release_only
@pytest.mark.parametrize("managers", [1, 3])
def test_an_old_server_that_never_hears_of_its_removal_grants_only_its_own_numbers(spare_for, managers):
    spare = spare_for(managers=managers)
    replace_unbeknown_to_the_old_server(spare)
    assert_both_grant_and_no_number_twice(spare.worker, spare.rack.connect("h1"))
    assert is_kept(spare.claim)


@pytest.mark.release_only
def test_a_host_that_reaches_another_device_leaves_an_old_server_that_no_manager_can_find(spare_for):
    spare = spare_for(devices=2)
    spare.claim.release()
    on_old = min(claim_all(spare.worker), key=lambda claim: claim.blocks[0])
    replace_unbeknown_to_the_old_server(spare)
    wait_until(lambda: is_fenced(on_old), timeout=12)
    spare.rack.tenure("audit", "--device", 0, at="d0")


@pytest.mark.release_only
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("was_off", [False, True])
def test_a_lone_manager_from_the_past_revives_an_old_server_with_only_its_own_numbers(
    spare_for, disk, was_off
):
    spare = spare_for()
    rack, state = spare.rack, spare.rack.top / "m0/manager-0"
    rack.tenure("quota", "h0", "2GiB", "--timeout", "60s")
    file, policy = (rack.admin / "cluster.toml").read_text(), (state / "policy.json").read_text()
    if was_off:
        rack.power_off("d0")
    spare.replace("m0", "h1")
    on_new = rack.connect("h1")
    kept = kept_claim(on_new)
    for name in "h0", "m0", "d0":
        rack.power_off(name)
    shutil.rmtree(state)
    if disk == "old":
        state.mkdir()
        (state / "policy.json").write_text(policy)
    (rack.top / "m0/cluster.toml").write_text(file)
    for name in "d0", "m0", "h0":
        rack.start(name)
    assert_both_grant_and_no_number_twice(rack.connect("h0"), on_new)
    assert is_kept(kept)


def test_an_old_server_that_was_out_of_reach_is_shut_when_it_answers(spare_for):
    spare = spare_for()
    with paused(spare.rack.daemons["d0"]):
        spare.replace("m0", "h1")
        kept = kept_claim(spare.rack.connect("h1"))
    wait_until(lambda: is_fenced(spare.claim), timeout=60)
    with pytest.raises((tenure.Unavailable, tenure.Refused)):
        spare.worker.claim(1, timeout=1)
    assert is_kept(kept)


@pytest.mark.release_only
@pytest.mark.parametrize("boots", [False, True])
def test_a_manager_with_the_old_file_cannot_bring_back_the_old_server(spare_for, boots):
    spare = spare_for(devices=2, managers=3)
    rack, daemons = spare.rack, spare.rack.daemons
    spare.claim.release()
    with dead(daemons["m1"]):
        with paused(daemons["d0"]):
            spare.replace("m0", "m2", "h1", "d1")
            claims = claim_all(rack.connect("h1"))
        if boots:
            rack.power_off("d0")
            rack.start("d0")
    wait_until(lambda: spare.state(at="m1") not in (None, "serving", "unreachable"), timeout=60)
    wait_until(lambda: "Manager 1 has other devices" in rack.tenure("health", check=False).stdout, timeout=60)
    with dead(daemons["m0"], daemons["m2"]):
        assert not watch(lambda: spare.state(at="m1") == "serving", 7)
    assert not watch(lambda: spare.state(index=2) != "serving", 2)
    assert all(claim.read(0, 1) == b"\0" for claim in claims)


@pytest.mark.release_only
def test_a_removed_machine_can_return_at_its_old_address_as_a_new_device(spare_for):
    spare = spare_for()
    rack = spare.rack
    spare.replace("m0", "h0", "h1")
    kept = kept_claim(rack.connect("h1"))
    rack.power_off("d0")
    added = json.loads(
        rack.tenure("device", "add", "--size", "4GiB", "--address", spare.old, "--json").stdout
    )
    rack.install("d0")
    rack.run("d0", "pool", "--index", added["index"])
    spare.push("m0", "h0", "h1", "d1")
    assert when_granted(spare.worker.claim, 1500).blocks[0] >= added["first_block"] == 2048
    assert is_kept(kept)


@pytest.mark.release_only
def test_an_old_file_on_a_new_manager_and_one_host_does_not_shut_the_replacement(spare_for):
    spare = spare_for(managers=2)
    rack, daemons = spare.rack, spare.rack.daemons
    old, known = (rack.admin / "cluster.toml").read_text(), rack.top / "m1/manager-1/servers.json"
    with dead(daemons["d0"]):
        with dead(daemons["m1"]):
            shutil.rmtree(known.parent)
        spare.replace("m0", "m1", "h1")
        claim = kept_claim(rack.connect("h1"))
        wait_until(known.exists, timeout=60)
        daemons["m0"].kill()
    with dead(daemons["m1"]):
        (rack.top / "m1/cluster.toml").write_text(old)
    wait_until(lambda: spare.state(at="m1") not in (None, "unreachable"), timeout=60)
    assert not watch(lambda: spare.state(at="m1") == "serving", 3) and is_kept(claim)


def ban_on_the_replacement(spare):
    """Then that dies, and host 1 gets its old file back."""
    rack = spare.rack
    old = (rack.top / "h1/cluster.toml").read_text()
    spare.replace("m0", "h1")
    rack.wait_live(1)
    rack.tenure("ban", "h1", "--timeout", "60s")
    rack.daemons["d1"].kill()
    with dead(rack.daemons["h1"]):
        (rack.top / "h1/cluster.toml").write_text(old)


def test_an_old_server_that_comes_back_gets_the_bans_that_it_missed(spare_for):
    spare = spare_for()
    with dead(spare.rack.daemons["d0"]):
        ban_on_the_replacement(spare)
    # Only this server can have told of the ban, but no manager confirms a removed one.
    wait_until(
        lambda: [host["state"] for host in spare.rack.status("d0").get("hosts", [])][1:] == ["banning"], 60
    )
    assert spare.state(at="d0") == "waiting"


@pytest.mark.release_only
def test_an_old_server_that_comes_back_with_no_manager_serves_no_banned_host(spare_for):
    spare = spare_for()
    with dead(spare.rack.daemons["d0"]):
        ban_on_the_replacement(spare)
        spare.rack.daemons["m0"].kill()

    def states():
        return [host["state"] for host in spare.rack.status("d0").get("hosts", [])]

    wait_until(lambda: spare.state(at="d0") == "waiting", timeout=60)
    assert not watch(lambda: states()[1:] == ["live"], 30), "the banned host is served"
    with pytest.raises(tenure.Error):
        tenure.connect(spare.rack.top / "h1", head=1, timeout=15).claim(1, timeout=15)


@pytest.mark.release_only
def test_a_managers_old_disk_undoes_neither_a_replacement_nor_a_later_ban(spare_for):
    spare = spare_for()
    rack, file = spare.rack, spare.rack.top / "m0/manager-0/policy.json"
    for command in ["ban", "unban"] * 3:
        rack.tenure(command, "h1", "--timeout", "60s")
    disk = file.read_bytes()
    rack.power_off("d0")
    spare.replace("m0", "h0", "h1")
    rack.tenure("ban", "h1", "--timeout", "60s")
    with dead(rack.daemons["m0"]):
        file.write_bytes(disk)
    rack.tenure("quota", "h0", "1GiB", "--timeout", "60s")  # so the manager has merged its disk
    assert rack.state_of(1) == "banned" and json.loads(file.read_text())["devices"][0]["duty"]["value"] == 2


def interrupt_a_move(spare):
    """The command loses its way to the old server once it has begun, and so makes only its first change."""
    policy = spare.rack.top / "m0/manager-0/policy.json"

    def floor():
        return json.loads(policy.read_text())["pool"]["counter_floor"]

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(spare.old.split(":")) as server, contextlib.suppress(OSError):
                other = {self.request: server, server: self.request}
                while data := (source := select.select(other, [], [])[0][0]).recv(1 << 20):
                    if floor() != before:
                        return
                    other[source].sendall(data)

    before = floor()
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever).start()
        way = f"127.0.0.1:{relay.server_address[1]}"
        done = spare.rack.tenure("device", "move", 0, "--from", way, "--timeout", "60s", check=False)
        relay.shutdown()
    assert "has not stopped serving" in done.stderr


@pytest.mark.release_only
@pytest.mark.parametrize("how_far", ["not ordered", "old one stopped", "old one serves", "forced"])
def test_a_move_that_is_unfinished_at_the_upgrade_leaves_one_server_at_most(spare_for, how_far):
    previous = build(V0_5_1)
    with programs_of(previous), pytest.MonkeyPatch.context() as old:
        old.setattr(racks, "TENURE", previous / "bin/tenure")
        spare = spare_for().start()
        rack = spare.rack
        spare.tell("admin", "m0", "h1")
        wait_until(lambda: spare.state() == "unnamed", timeout=60)
        if how_far == "old one serves":
            with dead(rack.daemons["m0"]):
                (rack.top / "m0/manager-0/servers.json").unlink()
        if how_far.startswith("old one"):
            interrupt_a_move(spare)
            state = "serving" if how_far == "old one serves" else "unnamed"
            wait_until(lambda: spare.state(at="d0") == state, timeout=60)
        elif how_far == "forced":
            rack.daemons["d0"].pause()
            rack.tenure("device", "move", 0, "--force", "--timeout", "60s")

    def serving():
        return [name for name in ("d0", "spare") if spare.state(at=name) == "serving"]

    for name in "m0", "spare", "d0", "h0", "h1":
        rack.daemons[name].argv[0] = TENURE
        rack.daemons[name].restart()
        assert not watch(lambda: len(serving()) > 1, 1)
    if how_far == "forced":
        assert is_kept(kept_claim(rack.connect("h1")))
        assert serving() == ["spare"]
    else:
        assert "spare" not in serving()
        assert "tenure device add" in rack.tenure("health", check=False).stdout
        spare.withdraw("admin")
        spare.replace("m0", "h0", "h1")
        assert kept_claim(rack.connect("h1")).blocks[0] >= 1024
    wait_until(lambda: is_fenced(spare.claim), timeout=60)
