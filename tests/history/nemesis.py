"""Deals faults from a shuffled deck, two at a time, and lists each with its times."""

import contextlib
import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from stage import CACHE_HEAD
from tape import now

from harness import run, wait_until

LANES = 2
PAST_SILENCE = 5.5
DECK = []


def card(*needs, copies=1, deck=DECK):
    """`needs` are what no other fault may use meanwhile."""

    def add(function):
        deck.extend([(function, needs)] * copies)
        return function

    return add


class Turn:
    """One card being played, with a host, a device and a manager drawn for it."""

    def __init__(self, stage, seed):
        self.stage = stage
        self.random = random.Random(seed)
        self.head = self.random.choice(stage.heads)
        self.index = self.random.choice(stage.serving)
        self.agent = stage.cluster.agents[self.head]
        self.device = stage.cluster.devices[self.index]
        self.managers = stage.cluster.managers
        self.number = self.random.randrange(len(self.managers))

    def resources(self, needs):
        names = {"host": f"host {self.head}", "cache": f"host {CACHE_HEAD}", "device": f"device {self.index}"}
        return {names.get(need, need) for need in needs}

    def linger(self, shortest=0.2, longest=1.2):
        time.sleep(self.random.uniform(shortest, longest))

    @contextlib.contextmanager
    def fault(self, kind, target, **fields):
        start = now()
        yield fields
        self.stage.faults.write(kind=kind, target=target, start=start, end=now(), **fields)

    @contextlib.contextmanager
    def paused(self, target, processes, **fields):
        with self.fault("pause", target, **fields):
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            yield
            for process in processes:
                process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def down(self, kind, target, daemon, end=None, **fields):
        assert daemon.running, f"{daemon.output.stem} has ended by itself, with {daemon.process.returncode}"
        with self.fault(kind, target, **fields):
            (end or (daemon.stop if kind == "stop" else daemon.kill))()
            yield
            self.stage.starter.submit(daemon.start).result()
            # The same program starts and reaches the devices, so this measures how long the daemon needs.
            self.stage.command("status")
            if target == "device":
                self.await_device(kind)

    def await_device(self, kind):
        wanted = ["serving", "draining"] + ["new"] * (kind != "wipe")
        wait_until(lambda: self.stage.device_state(self.index) in wanted, 120, "the device serves")

    @contextlib.contextmanager
    def link(self, kind, **which):
        rule = {"kind": kind, "id": self.random.random()} | which
        with self.fault(kind, "link", **which):
            self.stage.change_rules(lambda rules: rules.append(rule))
            yield
            self.stage.change_rules(lambda rules: rules.remove(rule))

    def order(self, kind, blocks=None):
        """An operator's command. Some go through the proxy, and so may be left incomplete."""
        words = ["extent", "reclaim", "--head", self.head] if kind == "reclaim" else [kind, self.head]
        words += [f"{2 * blocks}MiB" if blocks else "none"] * (kind == "quota")
        words += ["--timeout", "2s"] * (kind != "reclaim")
        with self.fault(kind, "policy", head=self.head, blocks=blocks) as fields:
            fields["complete"] = self.stage.command(*words, direct=self.random.random() < 0.5).returncode == 0
        return fields["complete"]

    def insist(self, kind, blocks=None):
        wait_until(lambda: self.order(kind, blocks), 120, f"{kind} completes")

    def host_processes(self):
        keeper = [self.stage.keeper] * (self.head == CACHE_HEAD)
        return [self.agent.process, *keeper, *(actor.process for actor in self.stage.living(self.head))]

    def some_actor(self):
        return self.random.choice(self.stage.living(self.head))

    def kill(self, actor):
        with self.fault("kill", "worker", head=actor.head, name=actor.name):
            actor.kill()

    def some_path(self):
        role = self.random.choice(["worker", "worker", "agent", None])
        return {"head": self.head, "role": role, "device": self.random.choice([None, self.index])}


@card("host", copies=3)
def kill_worker(turn):
    turn.kill(turn.some_actor())
    turn.linger(0, 0.3)
    turn.stage.populate(turn.head)


@card("host")
def close_worker(turn):
    actor = turn.some_actor()
    with turn.fault("stop", "worker", head=turn.head, name=actor.name):
        actor.stop()
        actor.wait()
    turn.stage.populate(turn.head)


@card("host")
def pause_worker(turn):
    actor = turn.some_actor()
    with turn.paused("worker", [actor.process], head=turn.head, name=actor.name):
        turn.linger(0.5, 4)


@card("host")
def pause_host(turn):
    with turn.paused("host", turn.host_processes(), head=turn.head):
        time.sleep(turn.random.choice([1, PAST_SILENCE, PAST_SILENCE]))


@card("host")
def pause_agent(turn):
    with turn.paused("agent", [turn.agent.process], head=turn.head):
        time.sleep(turn.random.choice([1, 3.1, PAST_SILENCE]))


@card("host")
def kill_agent(turn):
    with turn.down("kill", "agent", turn.agent, head=turn.head):
        turn.linger(0, 0.5)


@card("host")
def stop_agent(turn):
    with turn.down("stop", "agent", turn.agent, head=turn.head):
        time.sleep(turn.random.choice([0.2, 4, 4]))


@card("host", copies=2)
def reboot(turn):
    """The old workers' last requests arrive after the reboot. Or the workers outlive it, as on a clone."""
    with turn.link("stray", head=turn.head):
        turn.linger(0, 0.1)
        with turn.down("reboot", "host", turn.agent, head=turn.head):
            for actor in turn.stage.living(turn.head) * (turn.random.random() < 0.6):
                turn.kill(actor)
            turn.agent.wipe_memory()
        turn.stage.populate(turn.head)
        turn.linger(0.3, 1)


@card("cache")
def kill_keeper(turn):
    """Its users sleep through it, and wake with accesses to the old keeper's blocks under way."""
    with contextlib.ExitStack() as stack:
        for actor in turn.stage.living(CACHE_HEAD, "cache"):
            stack.enter_context(turn.paused("worker", [actor.process], head=CACHE_HEAD, name=actor.name))
        with turn.fault("kill", "keeper", head=CACHE_HEAD):
            turn.stage.keeper.kill()
            turn.stage.keeper.wait()
            turn.stage.start_keeper()
        turn.linger(0.2, 0.6)


@card("managers")
def restart_manager(turn):
    with turn.down(
        turn.random.choice(["kill", "stop"]), "manager", turn.managers[turn.number], index=turn.number
    ):
        turn.linger(0, 0.5)


@card("managers")
def pause_manager(turn):
    with turn.paused("manager", [turn.managers[turn.number].process], index=turn.number):
        turn.linger(3.2, 4)


@card("managers", "host")
def fence_with_no_manager(turn):
    with contextlib.ExitStack() as stack:
        for number, manager in enumerate(turn.managers):
            stack.enter_context(turn.down("kill", "manager", manager, index=number))
        with turn.paused("agent", [turn.agent.process], head=turn.head):
            turn.order("fence")
            time.sleep(turn.random.choice([0.5, 4]))
        turn.linger(0.8, 1)


@card("managers", "copies of the policy")
def wipe_manager(turn):
    manager = turn.managers[turn.number]
    with turn.down("wipe-disk", "manager", manager, index=turn.number):
        manager.wipe_disk()
    # Losing every copy of the policy may lose a ban. A complete change shows that a disk has it again.
    wait_until(lambda: turn.stage.command("silence", "3s").returncode == 0, 120, "a manager saves the policy")


@card("device", copies=2)
def restart_device(turn):
    with turn.down(turn.random.choice(["kill", "kill", "stop"]), "device", turn.device, device=turn.index):
        turn.linger(0, 0.4)


@card("device")
def pause_device(turn):
    with turn.paused("device", [turn.device.process], device=turn.index):
        turn.linger(3.2, 3.8)


@card("device")
def wipe_device_disk(turn):
    with turn.down("wipe-disk", "device", turn.device, device=turn.index):
        turn.stage.save_log(turn.index, audit=False)
        turn.device.wipe_disk()


@card("device", "copies of the policy")
def wipe_device(turn):
    """Its memory is gone, or is a copy, which must count as gone."""
    with turn.down("wipe", "device", turn.device, device=turn.index):
        if turn.random.random() < 0.7:
            turn.device.wipe_memory()
        else:
            copy = turn.device.memory.with_suffix(".copy")
            run("cp", "--sparse=always", turn.device.memory, copy)
            copy.replace(turn.device.memory)


@card("host", copies=2)
def fence(turn):
    turn.order(turn.random.choice(["fence", "reclaim"]))


@card("host", copies=2)
def delay_past_fence(turn):
    with turn.link(
        turn.random.choice(["stray", "hold-requests", "hold-replies"]), head=turn.head, role="worker"
    ):
        turn.linger(0.05, 0.2)
        turn.order("fence")
        turn.linger(0.3, 0.8)


def outlive_wipe(turn):
    turn.linger(0.4, 0.7)
    wipe_device(turn)
    turn.linger(0.6, 1)


@card("host", "device", "copies of the policy")
def ban(turn):
    turn.insist("ban")
    outlive_wipe(turn)
    turn.insist("unban")


@card("host", "device", "copies of the policy")
def quota(turn):
    turn.insist("quota", turn.random.choice([12, 24, 48]) * turn.stage.pool_blocks // 192)
    outlive_wipe(turn)
    turn.insist("quota")


def link_card(kind):
    @card(copies=2 if kind in ("reset", "lose-replies", "stray") else 1)
    def damage_link(turn):
        path = (
            turn.some_path()
            if turn.random.random() < 0.8
            else {"role": turn.random.choice(["manager", None])}
        )
        with turn.link(kind, **path):
            turn.linger(0.3, 4.5 if turn.random.random() < 0.15 else 1)


for link_kind in ("reset", "lose-replies", "hold-requests", "hold-replies", "cut", "slow", "stray"):
    link_card(link_kind)


def deal(seed, deck):
    chance = random.Random(seed)
    while True:
        yield from chance.sample(deck, len(deck))


def play(stage, seconds, deck=DECK, seed=None):
    """Returns once every fault has been undone."""
    seed = seed or stage.seed
    cards = zip(itertools.count(), deal(seed, deck))
    end = now() + seconds
    busy = set()
    changed = threading.Condition()

    def lane():
        while now() < end:
            with changed:
                number, (function, needs) = next(cards)
                turn = Turn(stage, f"{seed} {number}")
                resources = turn.resources(needs)
                changed.wait_for(lambda resources=resources: not busy & resources)
                busy.update(resources)
            try:
                function(turn)
            finally:
                with changed:
                    busy.difference_update(resources)
                    changed.notify_all()
            turn.linger(0.1, 0.7)

    with ThreadPoolExecutor(LANES) as lanes:
        for played in [lanes.submit(lane) for _ in range(LANES)]:
            played.result()
