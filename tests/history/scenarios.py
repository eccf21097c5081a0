"""The long scenarios: a pool that changes, one short of memory, one at the brim, quotas and silences."""

import contextlib
import itertools
import json
import re
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from types import MappingProxyType

import inspector
import nemesis
from check_membership import JOINS_WITHIN
from nemesis import PAST_SILENCE, Turn, outlive_wipe
from place_watch import PlaceWatch
from stage import Stage, replace_text
from tape import now

from harness import BLOCK, CRASHES, TENURE, native_env, wait_until

# See docs/formats/memory.md.
KEEPS_A_PLACE = re.compile(rb'"cas","result":"ok","area":("header","offset":1016,|"clearings")')
ADDED_SIZE = "128MiB"
MOST_HOSTS = 4
CHANGES = []
AT_THE_BRIM = []
UNDER_QUOTAS = [each for each in nemesis.DECK if each[0] is not nemesis.quota]
POLICY = "copies of the policy"


class HurriedStage(Stage):
    more_options = MappingProxyType({"hurries": True})


class BulkStage(Stage):
    workers = 1
    more_options = MappingProxyType({"bulk": True})


class WideStage(Stage):
    def __init__(self, cluster, out, seed, grows_by=0, budget=None, workers=2, pace=0.008):
        """`budget` is each device's, in blocks."""
        super().__init__(cluster, out, seed)
        self.workers = workers
        self.more_options = {"wide": True, "tight": bool(budget), "pace": pace}
        self.budget = budget
        self.spare_routes = [(self.reserve_port(), self.reserve_port()) for _ in range(grows_by)]

    def lay_routes(self):
        for index in range(len(self.cluster.devices) if self.budget else 0):
            self.cluster.overcommit().set_config("device", index, memory_budget=self.budget * BLOCK)
            self.tape.note("budget", device=index, blocks=self.budget)
        return super().lay_routes() + [f"{front}:{back}" for front, back in self.spare_routes]

    def is_listed(self, head, folder):
        return any(
            host["head"] == head for host in tomllib.loads((folder / "cluster.toml").read_text())["host"]
        )

    def renew_operator(self):
        """Its `Fabric` knows the pool as it was when it started."""
        (old,) = self.living(None, "operator")
        new = self.spawn("operator", None)
        wait_until(lambda: new.has_noted("status"), 120, "the operator starts")
        old.stop()
        old.wait()

    def use_empty_pool(self):
        if self.budget:
            sizes = (device["total"] for device in self.status()["devices"])
            self.more_options["edges"] = list(itertools.accumulate(sizes))
            filler = self.spawn("filler", self.heads[-1])
            wait_until(lambda: filler.has_noted("rest") or filler.process.poll(), 300, "the pool is filled")
            filler.stop()
            filler.wait()


class BrimStage(Stage):
    """With no cache and no extents, so that the tapes list every grant."""

    more_options = MappingProxyType({"brim": True, "pace": 0.006})
    watches = ()

    def start(self, inspected):
        if self.more_options.get("brim"):
            self.watches = [PlaceWatch(device.memory) for device in self.cluster.devices]
        super().start(inspected)

    def close(self):
        for watch in self.watches:
            watch.over.set()
        super().close()

    def populate(self, head):
        for _ in range(self.workers - len(self.living(head, "worker"))):
            self.spawn("worker", head)

    def save_log(self, device, audit=True):
        def places():
            argv = [TENURE, "log", "--json", "--device", str(device), "--dir", self.cluster.dir]
            with subprocess.Popen(argv, stdout=subprocess.PIPE, env=native_env()) as log:
                found = [
                    inspector.seconds(json.loads(line)["time"])
                    for line in log.stdout
                    if KEEPS_A_PLACE.search(line)
                ]
            assert log.returncode == 0
            return found

        super().save_log(device, audit)
        if self.more_options.get("brim"):
            self.tape.call("places", places, device=device)
            self.tape.note("seen-places", device=device, value=self.watches[device].seen)


class TenantStage(BrimStage):
    """With one thread on each host, so that the tapes show just what it has."""

    workers = 1
    more_options = MappingProxyType({"tenant": True})


class Twin:
    """A second machine with a copy of a host's key."""

    def __init__(self, turn):
        self.turn, self.stage, cluster = turn, turn.stage, turn.stage.cluster
        name = f"twin-{next(self.stage.serials)}"
        self.dir = cluster.dir / name
        (self.dir / "keys").mkdir(parents=True, mode=0o700)
        shutil.copy(cluster.dir / "keys" / f"head-{turn.head}.key", self.dir / "keys")
        own = f'run = "{cluster.runtime / name}"\nsocket = "{cluster.runtime / name}.sock"\n'
        text = re.sub(
            rf"(?m)^head = {turn.head}\n", rf"\g<0>{own}", (cluster.dir / "cluster.toml").read_text()
        )
        text = re.sub(r"(?m)^http = .*\n", "", text)
        (self.dir / "cluster.toml").write_text(f'runtime = "{cluster.runtime}"\n{text}')
        self.agent = cluster.agent_daemon(turn.head, self.dir)
        self.agent.memory = cluster.runtime / name
        self.agent.output = self.agent.output.with_name(f"agent-{turn.head}-{name}.log")
        self.actors = []

    def boot(self, role):
        self.agent.kill()
        self.agent.wipe_memory()
        return self.resume(role)

    def resume(self, role):
        self.stage.starter.submit(self.agent.start).result()
        self.actors.append(self.stage.spawn(role, self.turn.head, self.dir))
        return self.actors[-1]

    def take_over(self):
        """Another fault may give the head back to the first machine. If not, the check expects a join."""
        worker = self.boot("worker")
        wait_until(lambda: worker.has_noted("connect") or worker.has_noted("claim"), 120, "the worker starts")
        end = now() + JOINS_WITHIN + 1
        wait_until(lambda: worker.has_noted("claim") or now() > end)
        return worker

    def end(self):
        assert self.agent.running, "an agent that is kept out must wait, not exit"
        self.agent.kill()
        assert not CRASHES & set(self.agent.statuses)
        self.stage.cluster.others.remove(self.agent)


def change(*needs, copies=1):
    return nemesis.card(*needs, copies=copies, deck=CHANGES)


def order(turn, kind, *words, direct=None, **fields):
    direct = turn.random.random() < 0.5 if direct is None else direct
    with turn.fault(kind, "policy", **({"head": turn.head} | fields)) as listed:
        listed["complete"] = turn.stage.command(*words, direct=direct).returncode == 0
    return listed["complete"]


def insist(turn, kind, *words, **fields):
    wait_until(lambda: order(turn, kind, *words, **fields), 120, f"{kind} completes")


@change("host", "cluster.toml", copies=3)
def two_machines_one_head(turn):
    twin = Twin(turn)
    with turn.fault("twin", "host", head=turn.head) as fields:
        worker = twin.take_over()
        turn.linger(2, 5)
        twins = turn.stage.incarnations(turn.head)
        fields |= {"names": [worker.name], "leaves": now()}
        twin.end()
        turn.kill(worker)
        await_first_machine(turn, twins, fields["leaves"])


def await_first_machine(turn, twins, since):
    def is_back():
        current = turn.stage.incarnations(turn.head)
        return twins and current and current.isdisjoint(twins)

    # Other faults may hold up the fence for silence, or have given the first machine a device back.
    wait_until(lambda: is_back() or now() > since + 6)
    if not is_back():
        turn.insist("fence")


def revoke(turn, names):
    """By `host replace`, or by `host remove` and `host add`. The key files are those of both folders."""
    stage = turn.stage
    removed = turn.random.random() < 0.4
    removed = removed and order(
        turn, "revoke", "host", "remove", turn.head, "--force", direct=True, names=names
    )
    while not stage.is_listed(turn.head, stage.direct):
        turn.linger(0.2, 0.5)
        stage.command("host", "add", f"host-{turn.head}", "--head", turn.head)
    if not removed:
        insist(turn, "revoke", "host", "replace", turn.head, names=names)


@change("host", "device", "cluster.toml", POLICY, copies=3)
def replace_host(turn):
    """The old machine runs on. Then it boots, and is still there when a device comes back with new memory."""
    old = Twin(turn)
    with turn.fault("twin", "host", head=turn.head) as fields:
        worker = old.take_over()
        turn.linger(0.5, 1.5)
        fields |= {"names": [worker.name], "leaves": now()}
        revoke(turn, [worker.name])
        turn.linger(0.5, 1)
        with turn.down("reboot", "host", turn.agent, head=turn.head):
            turn.agent.wipe_memory()
        turn.linger(0.5, 1)
        turn.kill(worker)
        wait_until(lambda: turn.stage.incarnations(turn.head), 120, "the new machine attaches")
    outcast = old.boot("outcast")
    wait_until(lambda: outcast.has_noted("knock"), 120, "the old machine tries again")
    outlive_wipe(turn)
    turn.linger(0.5, 1)
    outcast.stop()
    outcast.wait()
    old.end()


@change("cluster.toml")
def add_host(turn):
    stage, head = turn.stage, len(turn.stage.heads)
    if head == MOST_HOSTS:
        return
    with turn.fault("add", "host", head=head):
        while not stage.is_listed(head, stage.cluster.dir):
            stage.command("host", "add", f"host-{head}", direct=False)
        stage.write_direct_folder()
        stage.cluster.agents.append(stage.cluster.agent_daemon(head))
        stage.starter.submit(stage.cluster.agents[head].start).result()
        wait_until(lambda: stage.incarnations(head), 120, "the new host attaches")
    stage.populate(head)
    stage.heads.append(head)
    stage.renew_operator()


def grow(turn):
    stage, cluster, index = turn.stage, turn.stage.cluster, len(turn.stage.cluster.devices)
    front, back = stage.spare_routes.pop(0)
    address = f'address = "127.0.0.1:{front}"\n'
    with turn.fault("add", "device", device=index):
        while len(cluster.config["device"]) == index:
            stage.command(
                "device", "add", "--size", ADDED_SIZE, "--address", f"127.0.0.1:{front}", direct=False
            )
        more = f'listen = "127.0.0.1:{back}"\nthreads = 2\nlog_size = "128MiB"\n'
        file = cluster.dir / "cluster.toml"
        replace_text(file, file.read_text().replace(address, address + more))
        stage.write_direct_folder()
        device = cluster.device_daemon(index)
        stage.starter.submit(device.start).result()
        wait_until(lambda: stage.device_state(index) == "serving", 120, "the new device serves")
    cluster.devices.append(device)
    stage.serving.append(index)
    stage.renew_operator()


@change("host", "cluster.toml", POLICY)
def add_device(turn):
    """While a host is at its quota, or for the last device, banned."""
    if turn.stage.spare_routes:
        banned = len(turn.stage.spare_routes) == 1
        turn.insist("ban") if banned else turn.insist("quota", 24)
        turn.linger(1, 1.5)
        grow(turn)
        turn.linger(2, 3)
        turn.insist("unban" if banned else "quota")


@change("host", copies=4)
def lower_quota(turn):
    for blocks in sorted(turn.random.sample([6, 12, 24, 36, 48], 2), reverse=True):
        turn.insist("quota", blocks)
        turn.linger(1, 2)
    turn.insist("quota")


def order_drain(turn, wait):
    """The command exits with 1 while the host holds blocks. The quota is then set again to be sure of it."""
    stage, direct = turn.stage, turn.random.random() < 0.5

    def exit_code():
        return stage.command("host", "drain", turn.head, "--wait", f"{wait}s", direct=direct).returncode

    with turn.fault("quota", "policy", head=turn.head, blocks=0) as fields:
        code, failure = stage.tape.call("drain", exit_code, of=turn.head)
        assert not failure, failure
        fields["complete"] = code == 0 or stage.command("quota", turn.head, "0").returncode == 0


@change("host")
def drain(turn):
    order_drain(turn, 1)
    turn.linger(1, 2)
    turn.insist("quota")


def set_silence(turn, seconds):
    insist(turn, "silence", "silence", f"{seconds}s", head=None, seconds=seconds)


def stay_silent(turn, seconds):
    """Now and then a device has lost its memory first, and must have learned the setting again."""
    if turn.random.random() < 0.3:
        nemesis.wipe_device(turn)
    turn.linger(1.2, 1.5)
    with turn.paused("agent", [turn.agent.process], head=turn.head):
        time.sleep(seconds)
    turn.linger(0.4, 0.6)


@change("host", "device", "managers", POLICY, copies=3)
def other_timeout(turn):
    timeout, pause = turn.random.choice([(1, 2.8), (6, 4.5), (6, 4.5), (5, 7.8)])
    set_silence(turn, timeout)
    stay_silent(turn, pause)
    set_silence(turn, 3)


@change("host", "device", "managers", POLICY, copies=2)
def suspend(turn):
    insist(turn, "suspend", "silence", "--suspend", "10m", head=None, seconds=600)
    stay_silent(turn, PAST_SILENCE)
    insist(turn, "resume", "silence", "--resume", head=None)


@nemesis.card(copies=6, deck=AT_THE_BRIM)
def hold_up_releases(turn):
    """Claims are then waiting for releases whose outcome their worker does not know."""
    kind = turn.random.choice(["lose-replies", "hold-replies", "hold-requests", "stray", "slow", "reset"])
    with turn.link(kind, role="worker", device=turn.random.choice([None, turn.index])):
        turn.linger(0.1, 0.6)


@nemesis.card("managers", "host", copies=2, deck=AT_THE_BRIM)
def lose_a_sweeper(turn):
    """One manager stops before a sweep or about when it begins, and leaves its part to the other."""
    with ThreadPoolExecutor(1) as operator:
        fence = operator.submit(turn.order, "fence")
        turn.linger(0, 0.03)
        with turn.paused("manager", [turn.managers[turn.number].process], index=turn.number):
            fence.result()
            turn.linger(0.5, 1.5)


@nemesis.card("managers", "host", copies=2, deck=AT_THE_BRIM)
def hurry_the_polls(turn):
    """Polls that follow broken links must not add up to a timeout."""
    breaking = turn.link(turn.random.choice(["reset", "lose-replies"]), role="manager")
    with turn.paused("agent", [turn.agent.process], head=turn.head), breaking:
        turn.linger(1.8, 2.2)


def do_without_managers(turn):
    """No share binds then, so every refusal is the devices'."""
    with contextlib.ExitStack() as stack:
        for number, manager in enumerate(turn.managers):
            stack.enter_context(turn.down("kill", "manager", manager, index=number))
        turn.linger(4, 6)


def play_at_the_brim(stage, seconds):
    """Rounds of faults, each after a calm in which refusals can be judged."""
    end = now() + seconds
    for number in itertools.takewhile(lambda _: now() < end, itertools.count()):
        time.sleep(8)
        do_without_managers(Turn(stage, stage.seed))
        nemesis.play(stage, 18, nemesis.DECK + AT_THE_BRIM, f"{stage.seed} round {number}")


@nemesis.card("host", copies=10, deck=UNDER_QUOTAS)
def other_quota(turn):
    turn.insist("quota", turn.random.randint(1, 48))
    turn.linger(1, 3)


@nemesis.card("host", copies=4, deck=UNDER_QUOTAS)
def drain_tenant(turn):
    order_drain(turn, turn.random.choice([1, 4]))
    turn.linger(0.3, 0.6)
    other_quota(turn)


@nemesis.card("host", "device", copies=3, deck=UNDER_QUOTAS)
def drain_past_a_silent_device(turn):
    """The host cannot release its blocks there, and the command cannot count them."""
    with ThreadPoolExecutor(1) as operator:
        draining = operator.submit(order_drain, turn, 4)
        turn.linger(0, 0.2)
        with turn.paused("device", [turn.device.process], device=turn.index):
            turn.linger(2, 5)
        draining.result()
    other_quota(turn)


def play_under_quotas(stage, seconds):
    turn = Turn(stage, stage.seed)
    with contextlib.ExitStack() as stack:
        for head in stage.heads:
            stack.enter_context(turn.fault("quota", "policy", head=head, blocks=24, complete=True))
        stage.command("quota", "--default", "48MiB").check_returncode()
    nemesis.play(stage, seconds, UNDER_QUOTAS)
    for turn.head in stage.heads:
        turn.insist("quota", 24)
    stage.command("quota", "--default", "none").check_returncode()
    for turn.head in stage.heads:
        turn.insist("quota")


def play_silences(stage, _seconds):
    """One at a time: the silences that a crowd of hosts, or a stopped agent, may keep; and longer ones."""
    turn = Turn(stage, stage.seed)

    @contextlib.contextmanager
    def alone():
        for head in stage.heads:
            wait_until(lambda head=head: stage.incarnations(head), 120, "the hosts attach")
        time.sleep(5)
        yield

    for kind, role, seconds in (("cut", "agent", 10), ("cut", None, 10), ("hold-requests", "agent", 25)):
        with alone(), turn.link(kind, role=role):
            time.sleep(seconds)
    with alone(), turn.link("cut", role="agent"):
        time.sleep(41)
    for count, seconds, longer in ((5, 8, 2), (6, 6, 7), (4, 7, 0)):  # the first of them stays away longer
        first, *others = turn.random.sample(stage.heads, count)
        with alone(), turn.link("cut", role="agent", head=first):
            with contextlib.ExitStack() as stack:
                for head in others:
                    stack.enter_context(turn.link("cut", role="agent", head=head))
                (time.sleep if longer else stage.outlast)(seconds)  # most are spared only for so long
            time.sleep(longer)
    with alone(), turn.paused("agent", [turn.agent.process], head=turn.head), ThreadPoolExecutor(1) as clock:
        waited = clock.submit(stage.outlast, 40)
        while not waited.done():  # each stall of the others makes the managers suspect the network
            with contextlib.ExitStack() as stack:
                for head in set(stage.heads) - {turn.head}:
                    stack.enter_context(turn.paused("agent", [stage.cluster.agents[head].process], head=head))
                time.sleep(2)
            time.sleep(0.5)
    for seconds in (4, 8, 50, 74):
        with alone(), turn.down("stop", "agent", turn.agent, head=turn.head):
            time.sleep(seconds)
    with alone():
        insist(turn, "suspend", "silence", "--suspend", "8s", head=None, seconds=8)
        time.sleep(1.2)
        with turn.paused("agent", [turn.agent.process], head=turn.head):
            stage.outlast(16)
    with alone():
        for seconds in (1.2,) * 5 + (4,):
            time.sleep(0.7)
            with turn.paused("agent", [turn.agent.process], head=turn.head):
                time.sleep(seconds)
    time.sleep(2)
