"""A pool of processes in network namespaces, whose links can be shaped and cut. It needs root and iproute2.

Links have an MTU of 1,500, and traffic is encrypted. With SLOW=N in the environment, every clock runs
N times slower, so that a large pool fits a few cores. Times and rates are then by that clock, nothing polls,
and of TCP's timers only the least timeout is slowed.
"""

import collections
import contextlib
import ctypes
import datetime
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

os.environ.setdefault("TENURE_OVERCOMMIT", "1")  # pools here are larger than this machine's memory
BIN = Path(os.environ.get("TENURE_BUILD", "build")).absolute() / "bin"
LIBC = ctypes.CDLL(None, use_errno=True)
WORKLOAD = """name = "upkeep"
pool = {{size = "{size}GiB", devices = {devices}}}
hosts = {{count = {hosts}, workers = {workers}, refill = {refill}}}
[[claim]]
name = "kv"
blocks = [1, 8]
release = "oldest"
when_refused = "replace"
answers_requests = true
touch_share = {touch}
"""
PHASE = '[[phase]]\nname = "{}"\nseconds = {}\nrate = {}\nfill = {}\n'
SLOW = int(os.environ.get("SLOW", 1))


def isolate():
    """Runs this script again in namespaces of its own, so that it leaves nothing behind."""
    if os.getpid() != 1:
        flags = ["--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])
    if os.environ.get("LD_PRELOAD") == "/dev/shm/slow.so":
        return
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    for command in "mount -t tmpfs tmpfs /dev/shm", "ip link set lo up", "sysctl -q net.ipv4.ip_forward=1":
        sh(command)
    if SLOW > 1:
        build = f"cc -O2 -shared -fPIC -DSLOW={SLOW} -DFROM={time.time_ns()} -o /dev/shm/slow.so"
        subprocess.run([*build.split(), Path(__file__).with_name("slow_clock.c")], check=True)
        Path("/dev/shm/cpu.max").write_text("100000 100000")
        os.execve(
            sys.executable,
            [sys.executable, "-B", *sys.argv],
            {**os.environ, "LD_PRELOAD": "/dev/shm/slow.so"},
        )


def sh(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


class Machine:
    """A network namespace with one link to the script's own, which routes. That end is called `name`."""

    def __init__(self, name, net):
        self.name, self.net, self.address = name, net, f"{net}.2"
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE
        )
        self.holder.stdout.readline()
        sh(f"ip link add name {name} type veth peer name eth0 netns {self.holder.pid}")
        sh(f"ip address add {net}.1/24 dev {name}")
        sh(f"ip link set dev {name} up")
        with self.inside():
            for command in "link set lo up", f"address add {net}.2/24 dev eth0", "link set eth0 up":
                sh(f"ip {command}")
            sh(f"ip route add default via {net}.1 congctl cubic rto_min {200 * SLOW}ms")

    @contextlib.contextmanager
    def inside(self):
        with open("/proc/thread-self/ns/net") as home, open(f"/proc/{self.holder.pid}/ns/net") as there:
            assert LIBC.setns(there.fileno(), 0) == 0
            try:
                yield
            finally:
                LIBC.setns(home.fileno(), 0)

    def counters(self):
        counts = {}
        for file in "snmp", "netstat":
            lines = [
                line.split() for line in Path(f"/proc/{self.holder.pid}/net/{file}").read_text().splitlines()
            ]
            for names, values in zip(lines[::2], lines[1::2], strict=False):
                counts.update(zip(names[1:], map(int, values[1:]), strict=False))
        return counts


class Rig:
    """A pool whose hosts are in named groups. Each has a machine for its agents and one for its workers."""

    def __init__(self, hosts, devices, workers=2, groups=None, gib_a_worker=4, log="256MiB"):
        self.hosts, self.workers, self.size = hosts, workers, hosts * workers * gib_a_worker
        self.groups = groups or {"all": range(hosts)}
        self.dir, self.procs, self.loads = Path(tempfile.mkdtemp(prefix="rig-")), {}, {}
        self.devices = [Machine(f"d{i}", f"10.9.{i}") for i in range(devices)]
        self.managers = [Machine(f"m{i}", f"10.8.{i}") for i in range(2)]
        self.agents_at = {name: Machine(f"a-{name}", f"10.7.{i}") for i, name in enumerate(self.groups)}
        self.workers_at = {name: Machine(f"w-{name}", f"10.6.{i}") for i, name in enumerate(self.groups)}
        self.cli(
            "up", "--configure-only", "--hosts", hosts, "--size", f"{self.size}GiB", "--devices", devices
        )
        text = 'version = 1\ntransport = "tcp"\nlatency = "switched"\n'
        for each in self.devices:
            text += (
                f'[[device]]\naddress = "{each.address}:7400"\nhttp = "{each.address}:7401"\nthreads = 1\n'
            )
            text += f'size = "{self.size // devices}GiB"\nlog_size = "{log}"\n'
        text += "".join(f'[[manager]]\nhttp = "{each.address}:7401"\n' for each in self.managers)
        (self.dir / "cluster.toml").write_text(
            text + "".join(f"[[host]]\nhead = {h}\n" for h in range(hosts))
        )

    def cli(self, *args):
        return subprocess.run(
            [BIN / "tenure", *map(str, args), "--dir", self.dir], capture_output=True, text=True
        )

    def status(self):
        return json.loads(self.cli("status", "--json").stdout or "{}")

    def spawn(self, machine, name, *argv):
        with machine.inside(), open(self.dir / f"{name}.out", "ab") as out:
            # The scheduler then shares the cores among the devices, the managers, all agents, and each load.
            return subprocess.Popen(
                [*map(str, argv)],
                stdout=out,
                stderr=out,
                env={**os.environ, "TMPDIR": str(self.dir)},
                start_new_session=not name.startswith("agent"),
            )

    def start(self, kind, index):
        if kind == "agent":
            machine = next(self.agents_at[name] for name, heads in self.groups.items() if index in heads)
        else:
            machine = (self.devices if kind == "pool" else self.managers)[index]
        argv = BIN / "tenure", kind, "--dir", self.dir, "--head" if kind == "agent" else "--index", index
        self.procs[kind, index] = self.spawn(machine, f"{kind}-{index}", *argv)

    def plan(self, phases, lead, refill=False, touch=0.02):
        """Phases are (name, seconds, a worker's calls a second, fill, more lines), from `lead` seconds on."""
        text = WORKLOAD.format(
            size=self.size,
            devices=len(self.devices),
            hosts=self.hosts,
            workers=self.workers,
            refill=str(refill).lower(),
            touch=touch,
        )
        for name, seconds, rate, fill, *more in phases:
            text += PHASE.format(name, seconds, max(1, rate * self.hosts * self.workers), fill) + "".join(
                more
            )
        (self.dir / "load.toml").write_text(text)
        self.zero = int(time.time() + lead + 1)

    def load(self, group, reserve=True):
        heads, records = self.groups[group], self.dir / f"{group}.json"
        records.unlink(missing_ok=True)
        self.loads[group] = self.spawn(
            self.workers_at[group],
            f"load-{group}",
            "nice",
            BIN / "tenure-bench",
            self.dir / "load.toml",
            "--dir",
            self.dir,
            "--hosts",
            f"{heads[0]}-{heads[-1]}",
            "--start",
            self.zero,
            "--records",
            records,
            *(["--reserve", "auto"] if reserve else []),
        )

    def fill(self, phases, lead=0, refill=False, reserve=True):
        """Starts every group's load, and returns as the first phase begins, with the pool filled for it."""
        lead = lead or 3 + self.hosts * self.workers * (1 + len(self.devices) / 6) / 150 / SLOW
        while True:
            self.plan(phases, lead, refill)
            for group in self.groups:
                self.load(group, reserve)
            sleep_until(self.zero - 0.2)
            status = self.status()
            if (share := status.get("owned", 0) / status.get("total", 1)) > phases[0][3] * 0.8:
                return
            print(
                f"The pool was only {share:.0%} full after {lead:.0f} s; trying again",
                file=sys.stderr,
                flush=True,
            )
            for group in self.groups:
                self.kill_load(group)
            while self.status().get("owned", 1):
                time.sleep(0.5)
            lead *= 2

    def results(self, group):
        while True:
            with contextlib.suppress(OSError, ValueError):
                return json.loads((self.dir / f"{group}.json").read_text())["results"]
            assert self.loads[group].poll() is None, (self.dir / f"load-{group}.out").read_text()
            time.sleep(0.3)

    def worker_pids(self, group):
        pids = subprocess.run(
            ["ps", "-o", "pid=,args=", "--ppid", str(self.loads[group].pid)], capture_output=True, text=True
        )
        return [int(line.split()[0]) for line in pids.stdout.splitlines() if "--worker" in line]

    def kill_load(self, group):
        pids, load = self.worker_pids(group), self.loads.pop(group)
        load.kill()
        load.wait()
        for pid in pids:  # they die with their parent, and fall to this process
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)

    def __enter__(self):
        try:
            for kind, count in ("pool", len(self.devices)), ("manager", 2), ("agent", self.hosts):
                for index in range(count):
                    self.start(kind, index)
                time.sleep(0.5)
            limit = time.time() + 120
            while sum(host["state"] == "live" for host in self.status().get("hosts", [])) < self.hosts:
                assert time.time() < limit, (self.dir / "pool-0.out").read_text()
                time.sleep(0.5)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *error):
        for each in self.procs.values():
            each.kill()
        for group in list(self.loads):
            self.kill_load(group)
        for each in self.procs.values():
            each.wait()
        self.cli("down")
        for machine in *self.devices, *self.managers, *self.agents_at.values(), *self.workers_at.values():
            sh(f"ip link del dev {machine.name}")
            machine.holder.kill()
            machine.holder.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def quantile_ms(histograms, share=0.99):
    counts = collections.Counter()
    for each in histograms:
        counts.update(dict(each["buckets"]))
    left = sum(counts.values()) * share
    for bucket in sorted(counts):
        if (left := left - counts[bucket]) <= 0:
            shift = max(bucket // 32 - 1, 0)
            return (bucket - 32 * shift << shift) * 8e-6
    return 0


def shape_link(machine, qdisc):
    sh(f"tc qdisc replace dev {machine.name} root {qdisc}")
    with machine.inside():
        sh(f"tc qdisc replace dev eth0 root {qdisc}")


def limit(machine, mbit, queue_ms=100):
    shape_link(machine, f"tbf rate {mbit * 1000 // SLOW:.0f}kbit burst 16k latency {queue_ms * SLOW}ms")


def power_off(rig, group):
    """No peer hears that its connections have closed."""
    for machine in rig.agents_at[group], rig.workers_at[group]:
        sh(f"ip link del dev {machine.name}")
        machine.holder.kill()
    for head in rig.groups[group]:
        rig.procs["agent", head].kill()
    if group in rig.loads:
        rig.kill_load(group)
    for head in rig.groups[group]:
        rig.procs["agent", head].wait()
        for folder in Path("/dev/shm").glob(f"tenure-*/host-{head}"):
            shutil.rmtree(folder)
    for machines in rig.agents_at, rig.workers_at:
        machines[group] = Machine(machines[group].name, machines[group].net)


def power_on(rig, group, reserve=True):
    for head in rig.groups[group]:
        rig.start("agent", head)
    rig.load(group, reserve)


def events(rig):
    found = [json.loads(line) for line in rig.cli("events", "--all", "--json").stdout.splitlines()]
    for each in found:
        each["at"] = datetime.datetime.fromisoformat(each["time"]).timestamp()
    return found


def slowest_reclaim(rig):
    """In seconds, by the audit, and the audit's exit code."""
    done = rig.cli("audit")
    units = {"s": 1, "ms": 1e-3, "us": 1e-6, "µs": 1e-6}
    times = [float(n) * units[unit] for n, unit in re.findall(r"fence to free: ([\d.]+) (\w+)", done.stdout)]
    return max(times, default=0), done.returncode
