"""A device is started on a spare machine while its old server runs, and host 0 keeps the old address."""

import json
import re
import shutil

import pytest

import tenure
from faults import dead, paused
from harness import wait_until, watch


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

    def is_named(self):
        return f"still runs at {self.old}" in self.rack.tenure("health", check=False).stdout

    def state(self):
        return self.rack.status().get("devices", [{}])[0].get("state")

    def is_fenced(self):
        try:
            self.claim.read(0, 4)
        except tenure.Fenced:
            return True
        return False


@pytest.fixture
def move(start_rack, configure):
    def begin(devices=1):
        rack = start_rack(hosts=2, devices=devices)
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
    move.rack.daemons["d0"].kill()
    wait_until(lambda: move.state() == "serving", timeout=60)


def test_an_address_that_was_changed_by_mistake_costs_no_claim(move):
    move = move()
    move.tell("admin", "m0")
    wait_until(move.is_named, timeout=60)
    move.tell("admin", "m0", back=True)
    move.rack.tenure("quota", "h1", "1GiB", "--timeout", "60s")
    assert move.claim.read(0, 4) == b"kept"


def test_an_old_server_that_was_out_of_reach_is_shut_when_it_answers(move):
    move = move()
    with paused(move.rack.daemons["d0"]):
        move.tell("admin", "m0", "h1")
        move.rack.wait_live(1)
        kept = move.rack.connect("h1").claim(8)
    wait_until(move.is_fenced, timeout=60)
    with pytest.raises(tenure.Unavailable):
        move.worker.claim(1, timeout=1)
    assert kept.read(0, 1) == b"\0"


@pytest.mark.release_only
@pytest.mark.xfail(reason="to the old server, managers that have left it seem dead", raises=AssertionError)
def test_an_old_server_that_no_manager_can_find_stops_serving(move):
    move = move()
    with dead(move.rack.daemons["m0"]):
        move.tell("admin", "m0", "h1")
        next((move.rack.top / "m0").rglob("servers.json")).unlink()
    wait_until(lambda: move.state() == "serving", timeout=60)
    assert watch(move.is_fenced, 5), "block numbers can have two holders"
