"""The long scenarios of recovery, of upkeep and of fair shares."""

import contextlib
import itertools
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import nemesis
from excuses import GRACE
from nemesis import Turn
from scenarios import BrimStage, Twin, WideStage, order
from stage import CACHE_HEAD
from tape import now

from harness import TENURE, run, wait_until

MINOR_FAULTS = [each for each in nemesis.DECK if re.search("_worker|_link", each[0].__name__)]


class RoomyStage(WideStage):
    """Nothing asks the cache for its blocks, so its values stay."""

    def __init__(self, cluster, out, seed):
        super().__init__(cluster, out, seed)
        self.more_options |= {"roomy": True}


class ShareStage(BrimStage):
    workers = 1

    def __init__(self, cluster, out, seed, habit, weights):
        super().__init__(cluster, out, seed)
        self.more_options = {"habit": habit, "devices": len(cluster.devices)}
        self.weigh(weights)


def play_shares(stage, seconds):
    """Rounds of faults, each after a calm in which a host leaves the full pool and comes back."""
    end = now() + seconds
    for number in itertools.takewhile(lambda _: now() < end, itertools.count()):
        time.sleep(16)
        nemesis.play(stage, 10, seed=f"{stage.seed} round {number}")
    time.sleep(8)


def end_workers(turn):
    for actor in turn.stage.living(turn.head):
        turn.kill(actor)
    if turn.head == CACHE_HEAD:
        with turn.fault("kill", "keeper", head=CACHE_HEAD):
            turn.stage.keeper.kill()
            turn.stage.keeper.wait()


def start_workers(turn):
    if turn.head == CACHE_HEAD:
        turn.stage.start_keeper()
    turn.stage.populate(turn.head)


def reboot_storm(turn):
    """With no manager, every host reboots every 0.3 s, for longer than a sweep may take."""
    stage = turn.stage
    with contextlib.ExitStack() as stack:
        for number, manager in enumerate(turn.managers):
            stack.enter_context(turn.down("kill", "manager", manager, index=number))
        for head in stage.heads:
            stack.enter_context(turn.fault("reboot", "host", head=head))
        for agent in stage.cluster.agents:
            agent.kill()
        for turn.head in stage.heads:
            end_workers(turn)
        since = now()
        while (now() < since + 12 and (stage.status() or {"owned": 1})["owned"]) or now() < since + 2:
            for agent in stage.cluster.agents:
                agent.kill()
                agent.wipe_memory()
                stage.starter.submit(agent.start).result()
            time.sleep(0.3)
        time.sleep(0.3)
        stage.tape.note("storm", since=since)
    for turn.head in stage.heads:
        start_workers(turn)


def shut_down(turn, seconds=GRACE + 11):
    with turn.fault("stop", "agent", head=turn.head):
        turn.agent.stop()
        turn.linger(0.2, 1)
        with turn.fault("shutdown", "host", head=turn.head):
            end_workers(turn)
            time.sleep(seconds)
            turn.stage.starter.submit(turn.agent.start).result()
            wait_until(lambda: turn.stage.incarnations(turn.head), 120, "the host attaches")
    start_workers(turn)


def shut_down_with_nothing_on_offer(turn):
    turn.insist("quota", 1)
    time.sleep(4)  # the extents lapse
    shut_down(turn, 11)
    turn.insist("quota")


def stop_agent_while_a_device_is_away(turn):
    with contextlib.ExitStack() as device:
        if turn.random.random() < 0.5:
            device.enter_context(turn.paused("device", [turn.device.process], device=turn.index))
        else:
            device.enter_context(turn.down("kill", "device", turn.device, device=turn.index))
        turn.linger(0.2, 0.5)
        with turn.down("stop", "agent", turn.agent, turn.agent.dismiss, head=turn.head):
            turn.linger(0.2, 1)
            device.close()
            time.sleep(7)


def restore_older_memory(turn):
    """It is written over the very file, and must still count as new memory."""
    copy = turn.device.memory.with_suffix(".copy")
    with turn.paused("device", [turn.device.process], device=turn.index):
        run("cp", "--sparse=always", turn.device.memory, copy)
    turn.linger(1, 2)
    with turn.down("wipe", "device", turn.device, device=turn.index):
        run("cp", "--sparse=always", copy, turn.device.memory)
    copy.unlink()


def restore_older_agent_state(turn):
    state = turn.agent.memory / "state.json"
    older = state.read_bytes()
    turn.kill(turn.some_actor())
    turn.stage.populate(turn.head)
    turn.linger(1.5, 2)
    with turn.down("kill", "agent", turn.agent, head=turn.head):
        state.write_bytes(older)


def ban_while_a_device_is_away(turn):
    with turn.paused("device", [turn.device.process], device=turn.index):
        order(turn, "ban", "ban", turn.head)
        turn.linger(3, 4)
    turn.insist("ban")
    turn.insist("unban")


def long_outages(turn):
    """Long enough for `tenure health` to name each."""
    for target, daemon, fields in (
        ("manager", turn.managers[turn.number], {"index": turn.number}),
        ("agent", turn.agent, {"head": turn.head}),
        ("device", turn.device, {"device": turn.index}),
    ):
        with turn.paused(target, [daemon.process], **fields):
            time.sleep(9)


def restart_keeper(turn):
    """The check needs a hit just before, and a look by the same user at least 2 s after."""
    user = turn.stage.living(CACHE_HEAD, "cache")[0]

    def await_more(op, count):
        count += user.has_noted(op)
        wait_until(lambda: user.has_noted(op) >= count, 120, f"the cache's user notes `{op}`")

    await_more("found", 1)
    with turn.fault("stop", "keeper", head=CACHE_HEAD):
        turn.stage.keeper.terminate()
        turn.stage.keeper.wait()
        turn.stage.start_keeper()
    time.sleep(2)
    await_more("look", 2)  # so the first has ended


def pause_keeper(turn):
    with turn.paused("keeper", [turn.stage.keeper], head=CACHE_HEAD):
        turn.linger(2, 3)


def play_recoveries(stage, seconds):
    """One at a time, so that nothing excuses them. Then the deck, for what is left of the time."""
    plays = [restart_keeper, pause_keeper, reboot_storm, shut_down, stop_agent_while_a_device_is_away]
    plays += [restore_older_memory, restore_older_agent_state, ban_while_a_device_is_away, long_outages]
    time.sleep(8)
    for number, play in enumerate(
        [*plays, stop_agent_while_a_device_is_away, shut_down_with_nothing_on_offer]
    ):
        play(Turn(stage, f"{stage.seed} {number}"))
        time.sleep(4.5)
    nemesis.play(stage, seconds)


def rotate_keys(turn):
    """As on separate machines: it restarts the daemons of each step, and runs the command again."""
    stage, cluster = turn.stage, turn.stage.cluster
    old_host, old_admin = Twin(turn), cluster.dir / f"old-{next(stage.serials)}"
    shutil.copytree(cluster.dir / "keys", old_admin / "keys")
    shutil.copy(cluster.dir / "cluster.toml", old_admin)
    devices = [("device", cluster.devices[index], {"device": index}) for index in stage.serving]
    others = [("manager", each, {"index": index}) for index, each in enumerate(cluster.managers)]
    others += [("agent", each, {"head": head}) for head, each in enumerate(cluster.agents)]

    def step():
        answer = json.loads(stage.command("keys", "rotate", "--json", direct=False).stdout or "{}")
        return "done" if answer.get("done") else answer.get("step")

    with turn.fault("rotate", "policy", head=None, complete=True):
        for number, daemons in enumerate([devices, others, devices], 1):
            wait_until(lambda number=number: step() == number, 120, f"step {number} of the rotation")
            for target, daemon, fields in daemons:
                with turn.down("stop", target, daemon, **fields):
                    pass
            if number == 2:
                stage.renew_operator()
        wait_until(lambda: step() == "done", 120, "the rotation ends")
    return lambda: try_old_keys(turn, old_host, old_admin)


def try_old_keys(turn, old_host, old_admin):
    def old_status():
        done = run(TENURE, "status", "--dir", old_admin, check=False)
        return 0 if done.stdout else done.returncode  # it fails too if a waiting device lets it in

    stage, outcast = turn.stage, old_host.boot("outcast")
    stage.tape.call("old_status", old_status)
    wait_until(lambda: outcast.has_noted("knock"), 120, "the old machine tries again")
    turn.linger(1, 2)
    outcast.stop()
    outcast.wait()
    old_host.end()


def drain_device(turn):
    """The command exits with 1 while blocks are held, so the status says whether the drain is in force."""
    stage = turn.stage

    def drain():
        return stage.command("device", "drain", turn.index, "--wait", "0.5s").returncode

    def is_draining():
        stage.tape.call("device_drain", drain, device=turn.index)
        return stage.device_state(turn.index) == "draining"

    with turn.fault("drain", "policy", head=None, device=turn.index, complete=True):
        wait_until(is_draining, 120, "the device drains")


def drain_and_undrain(turn):
    drain_device(turn)
    turn.linger(2.5, 3)
    turn.random.choice([nemesis.restart_device, nemesis.wipe_device])(turn)
    turn.linger(1, 2)
    with turn.fault("undrain", "policy", head=None, device=turn.index, complete=True):
        wait_until(lambda: turn.stage.command("device", "undrain", turn.index).returncode == 0, 120)


def remove_device(turn, dead):
    stage = turn.stage

    def remove(*words):
        return stage.command("device", "remove", turn.index, *words, direct=False).returncode

    if not dead:
        drain_device(turn)
        turn.linger(2.5, 3)
    stage.save_log(turn.index)
    with turn.fault("remove", "device", device=turn.index):
        if dead:
            turn.device.kill()
        wait_until(lambda: remove("--force") == 0, 120, "the device is removed")
        stage.write_direct_folder()
    turn.device.stop()
    stage.serving.remove(turn.index)
    stage.cluster.others.remove(turn.device)
    stage.renew_operator()


def play_upkeep(stage, seconds, dead):
    """Each step runs beside faults of workers and links, and the whole deck follows it."""
    steps = [drain_and_undrain, rotate_keys, drain_and_undrain, lambda turn: remove_device(turn, dead)]
    for number, step in enumerate(steps):
        with ThreadPoolExecutor(1) as beside:
            faults = beside.submit(nemesis.play, stage, 5, MINOR_FAULTS, f"{stage.seed} beside {number}")
            sequel = step(Turn(stage, f"{stage.seed} step {number}"))
            faults.result()
        if sequel:  # those faults would hit its processes too
            sequel()
        nemesis.play(stage, seconds / len(steps), seed=f"{stage.seed} after {number}")
