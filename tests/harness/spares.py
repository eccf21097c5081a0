"""A spare machine for a rack's first device, on which host 0 has a claim."""

import re
import shutil

import tenure
from harness import wait_until


def is_fenced(claim):
    try:
        claim.read(0, 4)
    except tenure.Fenced:
        return True
    return False


class Spare:
    def __init__(self, rack, unused):
        """`unused` is a cluster that only lends its port."""
        self.rack, self.port = rack, unused.config["device"][0]["address"].split(":")[1]
        self.old = re.search(r'(?m)^address = "(.*)"', (rack.admin / "cluster.toml").read_text())[1]
        self.worker = rack.connect("h0")
        self.claim = self.worker.claim(8)
        self.claim.write(0, b"kept")
        wait_until(
            lambda: any(self.old in file.read_text() for file in (rack.top / "m0").rglob("servers.json"))
        )

    def start(self):
        """Starts it as device 0, at its own address."""
        shutil.copytree(self.rack.folder_for("d0"), self.rack.top / "spare")
        self.tell("spare")
        file = self.rack.top / "spare/cluster.toml"
        file.write_text(re.sub(r"(?m)^http = .*\n", "", file.read_text()))
        self.rack.run("spare", "pool", "--index", 0)
        return self

    def tell(self, *names, back=False):
        """Gives those machines its address for device 0."""
        ports = [f':{self.old.split(":")[1]}"', f':{self.port}"']
        for file in (self.rack.top / name / "cluster.toml" for name in names):
            file.write_text(file.read_text().replace(*(reversed(ports) if back else ports)))

    def withdraw(self, *told):
        self.rack.power_off("spare")
        self.tell(*told, back=True)

    def replace(self, *told):
        """The runbook's steps for a server that is gone. Only the machines `told` get the new file."""
        rack = self.rack
        self.index = len(re.findall(r"(?m)^\[\[device]]", (rack.admin / "cluster.toml").read_text()))
        address = f"127.0.0.{self.index + 1}:{self.port}"
        rack.tenure("device", "add", "--size", "2GiB", "--address", address, "--force")
        rack.start(f"d{self.index}")
        self.push(*told)
        wait_until(lambda: self.state(index=self.index) not in (None, "unreachable"), timeout=60)
        # It can be run again, as it must be if a lone manager takes long to give up the old server.
        wait_until(
            lambda: rack.tenure("device", "remove", 0, "--force", "--json", check=False).returncode == 0, 120
        )
        self.push(f"d{self.index}", *told)
        wait_until(lambda: self.state(index=self.index) == "serving", timeout=60)

    def push(self, *names):
        for name in names:
            draft = shutil.copy(self.rack.admin / "cluster.toml", self.rack.top / name / "draft")
            draft.replace(draft.with_name("cluster.toml"))

    def is_named(self):
        return f"still runs at {self.old}" in self.rack.tenure("health", check=False).stdout

    def state(self, at="admin", index=0):
        devices = self.rack.status(at).get("devices", [])
        return devices[index]["state"] if index < len(devices) else None
