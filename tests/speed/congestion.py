"""Runs inserts in network namespaces, and holds each device's link to a rate for the middle phase.

It needs root, iproute2 and the kernel's tbf. It prints each phase's TCP and link counters, and the report.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FREE_MBIT = 10_000
WORKLOAD = """
name = "congestion"
seed = 1
pool = {{size = "{size}GiB", devices = {devices}}}
hosts = {{count = {hosts}, workers = 2, skew = 0.3}}
[[claim]]
name = "kv"
blocks = [1, 8]
release = "oldest"
when_refused = "evict"
answers_requests = true
touch = "64B"
touch_share = 1
"""
PHASE = '[[phase]]\nname = "{}"\nseconds = {}\nrate = {}\nfill = {}\n'


def sh(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


class Network:
    """Machines on one switch. A device lies behind a router of its own, whose two ports are the thin link."""

    def __init__(self, cleanup):
        self.cleanup = cleanup
        self.machines, self.routers = {}, []
        self.switch = self.space("switch")
        sh(f"ip -n {self.switch} link add name hub up type bridge")

    def space(self, name):
        name = f"jam{os.getpid()}-{name}"
        sh(f"ip netns add {name}")
        self.cleanup.callback(sh, f"ip netns del {name}")
        sh(f"ip -n {name} link set lo up")
        sh(f"ip netns exec {name} sysctl net.ipv4.ip_forward=1")
        return name

    def wire(self, space, port, address, other, other_port):
        sh(f"ip -n {space} link add name {port} type veth peer name {other_port} netns {other}")
        sh(f"ip -n {space} link set {port} up gso_max_segs 1")
        sh(f"ip -n {space} address add {address}/24 dev {port}")
        sh(f"ip -n {other} link set {other_port} up gso_max_segs 1")

    def plug(self, name, number):
        space = self.space(name)
        self.wire(space, "outer", f"10.9.0.{number}", self.switch, name)
        sh(f"ip -n {self.switch} link set {name} master hub")
        return space

    def add_device(self):
        index = len(self.routers) + 1
        router, device = self.plug(f"router{index}", 200 + index), self.space(f"device{index}")
        self.wire(router, "inner", f"10.9.{index}.1", device, "outer")
        sh(f"ip -n {device} address add 10.9.{index}.2/24 dev outer")
        sh(f"ip -n {device} route add default via 10.9.{index}.1 congctl cubic")
        self.routers.append(router)
        self.machines[f"10.9.{index}.2"] = device
        return f"10.9.{index}.2"

    def add_machine(self):
        number = len(self.machines) + 1
        space = self.machines[f"10.9.0.{number}"] = self.plug(f"machine{number}", number)
        for index in range(1, len(self.routers) + 1):
            sh(f"ip -n {space} route add 10.9.{index}.0/24 via 10.9.0.{200 + index} congctl cubic")
        return f"10.9.0.{number}"

    def spare(self, managers):
        """Gives the managers a link of their own to each device."""
        for index in range(1, len(self.routers) + 1):
            device = self.machines[f"10.9.{index}.2"]
            self.wire(device, "side", f"10.8.0.{index}", self.switch, f"side{index}")
            sh(f"ip -n {self.switch} link set side{index} master hub")
            for manager in managers:
                sh(f"ip -n {device} route add {manager} dev side src 10.9.{index}.2")
                sh(f"ip -n {self.machines[manager]} route add 10.9.{index}.2 dev outer")

    def limit(self, mbit, queue_ms):
        for router in self.routers:
            for port in ("inner", "outer"):
                queue = f"tbf rate {mbit}mbit burst 4k latency {queue_ms}ms"
                sh(f"tc -n {router} qdisc replace dev {port} root {queue}")

    def counters(self):
        counts = dict.fromkeys(["TcpActiveOpens", "TcpRetransSegs", "TcpExtTCPTimeouts"], 0)
        for space in self.machines.values():
            lines = sh(f"ip netns exec {space} nstat -asz {' '.join(counts)}")
            for name, value in re.findall(r"(\w+) +(\d+)", lines):
                counts[name] += int(value)
        for router in self.routers:
            for queue in json.loads(sh(f"tc -n {router} -s -j qdisc show")):
                for name in ("bytes", "packets", "drops") if queue["kind"] == "tbf" else ():
                    key = f"{'to' if queue['dev'] == 'inner' else 'from'}_{name}"
                    counts[key] = counts.get(key, 0) + queue[name]
        return counts


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder, for the report and the daemons' output")
    parser.add_argument("--bin", type=Path, default=ROOT / "build" / "bin")
    for name, default in {"mbit": 10, "queue-ms": 200, "hosts": 96, "devices": 2, "rate": 20000}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    parser.add_argument("--seconds", type=int, default=18, help="of the middle phase")
    parser.add_argument("--spare", action="store_true", help="do not limit the managers' traffic")
    parser.add_argument("--claims", action="store_true", help="evict when refused, with no reserve")
    return parser.parse_args()


def main():
    args = parse_arguments()
    args.out.mkdir(parents=True)
    phases = [("free", 2, args.rate, 0.9), ("thin", args.seconds, args.rate, 3), ("after", 4, args.rate, 3)]
    workload, plan = args.out / "workload.toml", args.out / "plan"
    text = WORKLOAD.format(size=24 * args.hosts, **vars(args))
    workload.write_text(text + "".join(PHASE.format(*phase) for phase in phases))
    script = [sys.executable, ROOT / "scripts" / "machines.py", "--bin", args.bin]
    with ExitStack() as cleanup:
        network = Network(cleanup)
        devices = [network.add_device() for _ in range(args.devices)]
        managers, hosts = ([network.add_machine() for _ in range(count)] for count in (2, 4))
        network.limit(FREE_MBIT, 100)
        if args.spare:
            network.spare(managers)
        roles = ["--devices", *devices, "--managers", *managers, "--hosts", *hosts]
        subprocess.run([*script, "plan", plan, workload, *roles], check=True)
        moment = int(time.time()) + 10
        runs = []
        for address, space in network.machines.items():
            words = ["run", plan, "--me", address, "--start", str(moment), "--out", args.out / address]
            words += ["--port", str(20000 + os.getpid() % 9999)]  # it also names the run's folders
            words += [] if args.claims else ["--reserve", "auto", "--replace"]
            runs.append(subprocess.Popen(["ip", "netns", "exec", space, *script, *words]))
            cleanup.callback(runs[-1].wait)
            cleanup.callback(runs[-1].send_signal, signal.SIGINT)
        time.sleep(max(0, moment - time.time()))
        for name, seconds, *_ in phases:
            network.limit(*((args.mbit, args.queue_ms) if name == "thin" else (FREE_MBIT, 100)))
            before = network.counters()
            moment += seconds
            time.sleep(max(0, moment - time.time()))
            print(name, {key: count - before[key] for key, count in network.counters().items()}, flush=True)
        return max(run.wait() for run in runs)


if __name__ == "__main__":
    sys.exit(main())
