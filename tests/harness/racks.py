"""A pool from `tenure init` on loopback. Each machine runs from its own copy of its folder."""

import contextlib
import json
import re
import shutil
import signal
import subprocess

from harness import TENURE, Daemon, command, native_env, wait_until
from ports import HeldPorts

COMMANDS = {"d": ("pool", "--index"), "m": ("manager", "--index"), "h": ("agent", "--head")}


class Rack:
    """Its machines are d0, d1, ... (devices), m0, m1, ... (managers) and h0, h1, ... (hosts)."""

    def __init__(self, top, ports, hosts, managers):
        self.top, self.admin, self.daemons = top, top / "admin", {}
        self.names = [
            f"{kind}{i}"
            for kind, n in zip("dmh", (len(ports), managers, hosts), strict=True)
            for i in range(n)
        ]
        shape = ["--device", *(f"127.0.0.{i + 1}:{port}" for i, port in enumerate(ports))]
        shape += [
            "--manager",
            *(f"m{i}" for i in range(managers)),
            "--host",
            *(f"h{i}" for i in range(hosts)),
        ]
        self.ports = HeldPorts()
        self.tenure("init", "--size=2GiB", "--latency=none", *shape)

    def tenure(self, *arguments, at="admin", **options):
        done = command(self.top / at, *arguments, **options)
        self.ports.follow(arguments, done, self.top / at)
        return done

    def status(self, at="admin"):
        return json.loads(self.tenure("status", "--json", at=at, check=False).stdout or "{}")

    def state_of(self, head):
        return next((host["state"] for host in self.status().get("hosts", []) if host["head"] == head), None)

    def folder_for(self, name):
        """The machine's folder within the admin folder."""
        return self.admin / "machines" / (f"127.0.0.{int(name[1:]) + 1}" if name[0] == "d" else name)

    def install(self, name):
        shutil.copytree(self.folder_for(name), self.top / name, dirs_exist_ok=True)

    def start(self, name, number=None):
        if name in self.daemons:
            self.daemons[name].start()
        else:
            self.install(name)
            self.run(name, *COMMANDS[name[0]], name[1:] if number is None else number)

    def run(self, name, *words, at=None):
        """Starts a daemon in that machine's folder, as it is."""
        self.daemons[name] = Daemon(
            [TENURE, *words, "--dir", self.top / (at or name)], self.top / f"{name}.out"
        )
        self.daemons[name].start()

    def power_off(self, name):
        self.daemons[name].kill()
        self.tenure("down", at=name)

    def wait_live(self, *heads):
        wait_until(lambda: all(self.state_of(head) == "live" for head in heads), timeout=60)

    def renew(self, *names):
        """Gives each machine its new keys, and restarts its daemon."""
        for name in names:
            self.install(name)
            self.daemons[name].stop()
            self.daemons[name].start()

    def rotate(self):
        """The step that `keys rotate` is at, 0 once it is done, and the machines that it names."""
        answer = json.loads(self.tenure("keys", "rotate", "--json", check=False).stdout or "{}")
        units = re.findall(r"tenure-(\w+)@(\d+)", " ".join(answer.get("restart", [])))
        names = [{"pool": "d", "manager": "m", "agent": "h"}[kind] + number for kind, number in units]
        return 0 if answer.get("done") else answer.get("step"), names

    def asks_for(self, step, *names):
        wait_until(lambda: self.rotate() == (step, list(names)), timeout=60, what=f"step {step} is {names}")

    def back_up(self):
        shutil.copytree(self.admin, self.top / "backup")

    def restore(self):
        shutil.rmtree(self.admin)
        shutil.copytree(self.top / "backup", self.admin)

    def connect(self, name):
        import tenure

        return tenure.connect(self.top / name, head=int(name[1:]), timeout=60)

    def close(self):
        for daemon in reversed(self.daemons.values()):
            daemon.kill()
            print(f"--- {daemon.output.name}\n{daemon.said()[-4000:]}")
        for file in self.top.glob("*/cluster.toml"):
            self.tenure("down", at=file.parent, check=False)
        self.ports.close()
        shutil.rmtree(self.top)


def reach_step_2(rack, *behind):
    rack.asks_for(1, "d0")
    rack.renew("d0")
    rack.asks_for(2, *behind)


def rotate_to_the_end(rack):
    renewed = set()

    def is_done():
        step, names = rack.rotate()
        rack.renew(*(name for name in names if (step, name) not in renewed))
        renewed.update((step, name) for name in names)
        return step == 0

    wait_until(is_done, timeout=120)


@contextlib.contextmanager
def following(folder):
    """Gives a dict, which has the audit's report afterwards."""
    argv, report = [TENURE, "audit", "--follow", "--json", "--dir", folder], {}
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=native_env()) as follower:
        try:
            assert b"Following" in follower.stderr.readline()
            yield report
        finally:
            follower.send_signal(signal.SIGINT)
        report.update(json.loads(follower.communicate(timeout=120)[0]))
