"""A cluster on this machine behind the proxy, with recorded processes on its hosts."""

import itertools
import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import MappingProxyType

from actors import HERE, PACE, Actor, save_log, start_watcher
from spans import Spans
from tape import Lines, Tape, now

from harness import TENURE, native_env, run, wait_until
from remote import UNFORKED, start_pausable

WORKERS = 2
CACHE_HEAD = 0


def replace_text(file, text):
    """In one step, since daemons and commands may be reading it."""
    file.with_suffix(".next").write_text(text)
    file.with_suffix(".next").replace(file)


class Stage:
    workers = WORKERS
    reserves = False
    more_options = MappingProxyType({})  # for every actor

    def __init__(self, cluster, out, seed):
        self.cluster = cluster
        self.out = out
        self.seed = seed
        self.heads = list(range(len(cluster.agents)))
        self.serving = list(range(len(cluster.devices)))  # the devices that have not been removed
        self.direct = cluster.dir / "direct"  # the same cluster, not through the proxy
        self.afar = cluster.dir / "afar"  # as on another machine, with no agent's socket
        self.scraped = []  # the ports of the first managers' and agents' metrics
        self.tape = Tape(out, "stage", "machine")
        self.faults = Lines(out / "faults.jsonl")
        self.actors = []
        self.serials = itertools.count()
        self.rules = []
        self.rules_lock = threading.Lock()
        self.ports = []
        self.watcher = self.proxy = self.keeper = self.pool_blocks = None
        self.starter = ThreadPoolExecutor(1)  # a daemon dies with the thread that started it

    def start(self, inspected):
        self.tape.measure_stalls()
        self.watcher = start_watcher(self.out, "watcher")
        routes = self.lay_routes()
        if inspected:
            self.serve_metrics()
        self.write_direct_folder()
        argv = [sys.executable, HERE / "link_proxy.py", self.out, *routes]
        self.proxy = subprocess.Popen(
            argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=native_env(), **UNFORKED
        )
        assert self.proxy.stdout.readline()
        self.pool_blocks = self.cluster.start().status()["total"]
        self.start_keeper()
        for head in self.heads:
            self.populate(head)
        self.spawn("operator", None)
        if inspected:
            self.spawn("inspector", None, afar=self.afar, scraped=self.scraped, blocks=self.pool_blocks)
        wait_until(lambda: all(actor.tape.exists() for actor in self.actors), 120)

    def weigh(self, weights):
        for head, weight in enumerate(weights):
            self.cluster.set_config("host", head, weight=weight)
            self.tape.note("weight", of=head, weight=weight)

    def lay_routes(self):
        return [self.reroute(index) for index in range(len(self.cluster.devices))]

    def reserve_port(self):
        """Bound but not listening: nothing else is given the port, even while its device is down."""
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self.ports.append(holder)
        return holder.getsockname()[1]

    def reroute(self, index):
        front, back = self.reserve_port(), self.reserve_port()
        file = self.cluster.dir / "cluster.toml"
        old = self.cluster.config["device"][index]["address"]
        file.write_text(file.read_text().replace(f'"{old}"', f'"127.0.0.1:{front}"'))
        self.cluster.set_config("device", index, listen=f"127.0.0.1:{back}", threads=2, log_size="128MiB")
        return f"{front}:{back}"

    def serve_metrics(self):
        file = self.cluster.dir / "cluster.toml"
        text = file.read_text()
        for daemon in self.cluster.config["manager"] + self.cluster.config["host"]:
            self.scraped.append(self.reserve_port())
            text = text.replace(f'http = "{daemon["http"]}"', f'http = "127.0.0.1:{self.scraped[-1]}"')
        file.write_text(text)

    def write_direct_folder(self):
        """It also drops each `http` whose port is not reserved, and so could become another program's."""
        file = self.cluster.dir / "cluster.toml"
        kept = (f'(?!.*:{port}")' for port in self.scraped)
        replace_text(file, re.sub(rf"(?m)^http = {''.join(kept)}.*\n", "", file.read_text()))
        text = re.sub(r"(?m)^address = .*\n", "", file.read_text()).replace("listen =", "address =")
        for folder, rest in ((self.direct, text), (self.afar, file.read_text())):
            folder.mkdir(exist_ok=True)
            replace_text(folder / "cluster.toml", f'keys = "{self.cluster.dir}/keys"\n{rest}')

    def start_keeper(self):
        argv = [sys.executable, "-m", "tenure.cache", "--dir", self.cluster.dir, "--head", CACHE_HEAD]
        log = self.cluster.dir / "logs" / "keeper.log"

        def serves():
            with log.open("ab") as output:
                start = output.tell()
                self.keeper = self.starter.submit(start_pausable, argv, stdout=output, stderr=output).result()
            wait_until(lambda: b"serving" in log.read_bytes()[start:] or self.keeper.poll() is not None, 120)
            if self.keeper.poll() is not None:
                self.kill_users_keeper()
            return self.keeper.poll() is None

        wait_until(serves, 120, "the keeper serves")

    def kill_users_keeper(self):
        """One of our cache users has started a keeper first, and no fault could reach that one."""
        from tenure.cache import Cache  # the harness puts it on the path

        with Cache(self.cluster.dir, CACHE_HEAD) as cache:
            if stats := cache.stats():
                os.kill(stats.keeper_pid, signal.SIGKILL)

    def spawn(self, role, head, directory=None, **more):
        options = {"seed": self.seed, "pace": PACE, "workers": self.workers, "heads": self.heads}
        options |= {"tenure": TENURE, "has_cache": head == CACHE_HEAD, "reserves": self.reserves}
        options |= {**self.more_options, **more}
        directory = directory or (self.direct if role == "operator" else self.cluster.dir)
        actor = Actor(self.out, f"{role}-{next(self.serials)}", role, head, dir=directory, **options)
        self.actors.append(actor)
        return actor

    def living(self, head=None, *roles):
        return [
            actor
            for actor in self.actors
            if actor.process.poll() is None
            and head in (None, actor.head)
            and actor.role in (roles or [actor.role])
        ]

    def populate(self, head):
        for role, count in (("worker", self.workers), ("cache", 2 * (head == CACHE_HEAD))):
            for _ in range(count - len(self.living(head, role))):
                self.spawn(role, head)

    def change_rules(self, change):
        with self.rules_lock:
            change(self.rules)
            self.proxy.stdin.write(json.dumps(self.rules).encode() + b"\n")
            self.proxy.stdin.flush()
            assert self.proxy.stdout.readline()

    def outlast(self, seconds):
        """Sleeps by the checks' clock, which stops during stalls; but at most four times as long."""
        start = looked = now()
        while looked < (end := min(self.stalls().after(start, seconds), start + 4 * seconds)):
            time.sleep(max(end - now(), 0.2))
            looked = now()

    def stalls(self):
        tapes = ((self.out / f"{name}.tape").read_bytes() for name in ("stage", "proxy", "watcher"))
        lines = (line for tape in tapes for line in re.findall(rb'(?m)^\{"stall":(\[.*\])\}$', tape))
        return Spans(map(json.loads, lines))

    def command(self, *arguments, direct=True):
        return run(TENURE, *arguments, "--dir", self.direct if direct else self.cluster.dir, check=False)

    def status(self):
        done = self.command("status", "--json")
        return json.loads(done.stdout) if done.stdout else None

    def await_status(self):
        """Returns once the operator has recorded one that began after this call."""
        operator = self.living(None, "operator")[-1]
        before = operator.has_noted("status")
        wait_until(lambda: operator.has_noted("status") > before + 1, 120, "the operator has a status")

    def device_entry(self, index):
        status = self.status()
        return status["devices"][index] if status else {"state": "unreachable"}

    def device_state(self, index):
        return self.device_entry(index)["state"]

    def incarnations(self, head):
        """The identity of each device that answers, and the head's incarnation there if it is live on all."""
        status = self.status() or {"hosts": []}
        for host in status["hosts"]:
            if host["head"] == head and host["state"] == "live" and all(host["incarnations"]):
                return set(zip((each["id"] for each in status["devices"]), host["incarnations"], strict=True))
        return set()

    def save_log(self, device, audit=True):
        save_log(self.tape, lambda *words: self.command(*words, direct=False), device, audit)

    def settle(self):
        """Ends the load, lets 10 quiet seconds pass, takes the census, and ends every actor."""
        self.check_daemons()
        for actor in self.living():
            actor.rest()
        for actor in self.living():
            wait_until(lambda actor=actor: actor.has_noted("rest"), 120, f"{actor.name} rests")
        for _ in range(102):  # in steps, so that a stall of the machine does not count
            time.sleep(0.1)
        census = self.spawn("census", self.heads[-1])
        wait_until(lambda: census.has_noted("rest"), 300, "the census ends")
        self.tape.call("status", lambda: json.loads(self.command("status", "--json").stdout))
        for roles in (("worker", "cache", "census"), ("operator", "inspector")):
            actors = self.living(None, *roles)
            for actor in actors:
                actor.stop()
            for actor in actors:
                actor.wait()
        self.use_empty_pool()
        for device in self.serving:
            self.save_log(device)
        self.check_daemons()
        assert not [
            actor.name for actor in self.actors if actor.process.returncode not in (0, -signal.SIGKILL)
        ]

    def use_empty_pool(self):
        """For a scenario that has a last step of its own."""

    def check_daemons(self):
        assert not [daemon.argv for daemon in self.cluster.others if not daemon.running]
        assert self.keeper.poll() is None
        assert self.proxy.poll() is None
        assert self.watcher.poll() is None

    def close(self):
        for actor in self.actors:
            actor.kill()
        if self.keeper:
            self.keeper.send_signal(signal.SIGKILL)
            self.keeper.wait()
        for daemon in reversed(self.cluster.others):
            daemon.dismiss()
        if self.proxy:
            self.proxy.kill()
            self.proxy.communicate()
        if self.watcher:
            self.watcher.communicate()
        for holder in self.ports:
            holder.close()
        self.starter.shutdown()
