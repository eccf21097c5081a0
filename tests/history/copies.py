"""The scenarios of copies: a host that is cloned with its memory, and a device that is put back in time."""

import contextlib
import os
import shutil
import time

import nemesis
from inspector import run_json
from scenarios import CHANGES, POLICY, Twin, await_first_machine
from tape import now

from harness import TENURE, copy_live, run, wait_until

COPIES = []


@nemesis.card("host", "cluster.toml", deck=COPIES)
def clone_host(turn, sleep=time.sleep):
    """Both agents have one incarnation, and a worker joins each at once, so both may pick the same slot."""
    stage, clone = turn.stage, Twin(turn)
    turn.kill(turn.random.choice(stage.living(turn.head, "worker")))
    turn.linger(0.2, 0.4)
    with turn.fault("clone", "host", head=turn.head) as fields:
        copy_live(turn.agent.memory, clone.agent.memory)
        worker = clone.resume("worker")
        stage.populate(turn.head)
        wait_until(lambda: worker.has_noted("connect") or worker.has_noted("claim"), 120, "the worker starts")
        sleep(4.5)
        stage.tape.call("clone_health", lambda: run_json(TENURE, stage.direct, "health"), of=turn.head)
        incarnations = stage.incarnations(turn.head)
        fields |= {"names": [worker.name], "leaves": now()}
        clone.end()
        turn.kill(worker)
        await_first_machine(turn, incarnations, fields["leaves"])


def written_parts(path):
    """The offset and the bytes of each part of a sparse file that is no hole."""
    parts, end = [], 0
    with path.open("rb", buffering=0) as file, contextlib.suppress(OSError):  # ENXIO after the last
        while True:
            at = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), at, os.SEEK_HOLE)
            parts.append((at, os.pread(file.fileno(), end - at, at)))
    return parts


@nemesis.card("device", POLICY, deck=COPIES)
def roll_device_back(turn):
    """Its memory is written over the very file. Its disk is as old, or empty, so nothing on it can tell."""
    stage, device = turn.stage, turn.device
    disk = device.disk.with_suffix(".older")
    with turn.down("stop", "device", device, device=turn.index):
        memory = written_parts(device.memory)
        run("cp", "-a", device.disk, disk)
    turn.linger(1, 2)
    identity = stage.device_entry(turn.index).get("id")
    with turn.fault("rollback", "device", device=turn.index):
        device.stop()
        stage.save_log(turn.index, audit=False)
        blanks = [(at, bytes(len(data))) for at, data in written_parts(device.memory)]
        with device.memory.open("r+b", buffering=0) as file:
            for at, data in blanks + memory:
                os.pwrite(file.fileno(), data, at)
        device.wipe_disk()
        disk.rename(device.disk) if turn.random.random() < 0.7 else shutil.rmtree(disk)
        stage.starter.submit(device.start).result()
        wait_until(lambda: stage.device_entry(turn.index).get("id"), 120, "the device answers")
        due = now() + 5  # if it keeps its identity, the check shows what follows
        wait_until(lambda: stage.device_entry(turn.index).get("id", identity) != identity or now() > due)
        wait_until(
            lambda: stage.device_state(turn.index) in ("serving", "draining"), 120, "the device serves"
        )


def play_changes(stage, seconds):
    nemesis.play(stage, seconds, nemesis.DECK + CHANGES + 2 * COPIES)
