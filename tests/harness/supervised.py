"""What the tests of a cluster under `tenure up` share."""

import os
import signal

from harness import copy_live, is_running, wait_until


def copy_without_log(source, target):
    copy_live(source, target, "device-0")


def pids(cluster):
    status = cluster.status()
    return [entry.get("pid") for kind in ("devices", "managers", "hosts") for entry in status[kind]]


def supervisor_of(cluster):
    with open(f"/proc/{pids(cluster)[0]}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("PPid:"))


def end_supervisor(cluster, number=signal.SIGKILL):
    supervisor = supervisor_of(cluster)
    os.kill(supervisor, number)
    wait_until(lambda: not is_running(supervisor))
