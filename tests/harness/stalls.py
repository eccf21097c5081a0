"""Holds up threads of its parent pytest's processes, as busy cores do. Its argument is the seed.

It knows them by their private network. Signals would not do, since tests pause processes themselves.
"""

import contextlib
import ctypes
import os
import random
import select
import sys
import time
from pathlib import Path

# In seconds, with their weights. The longest outlast the product's timers.
HOLDS = {0.005: 8, 0.02: 8, 0.06: 8, 0.15: 8, 0.4: 2, 0.8: 1}
PAUSE = 0.03  # at most, between holds
SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ANY_THREAD = 0x40000000

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4


def network_of(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/ns/net").readlink()


def status_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def threads_of(pid):
    with contextlib.suppress(OSError):
        if status_of(pid)[0] not in "TtZ":
            return sorted(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


def is_let_go(thread):
    try:
        found, status = os.waitpid(thread, os.WNOHANG | ANY_THREAD)
    except ChildProcessError:
        return True
    if found and os.WIFSTOPPED(status):
        return ptrace(DETACH, thread, 0, 0 if status >> 16 else os.WSTOPSIG(status)) == 0
    return bool(found)


def hold(threads, seconds):
    held = [thread for thread in threads if ptrace(SEIZE, thread, 0, 0) == 0]
    for thread in held:
        ptrace(INTERRUPT, thread, 0, 0)
    time.sleep(seconds)
    while held := [thread for thread in held if not is_let_go(thread)]:
        time.sleep(0.002)


def main(seed):
    chance, network = random.Random(seed), network_of("self")
    assert network != network_of(status_of(os.getppid())[1]), "pytest has no network of its own"
    while not select.select([sys.stdin], [], [], chance.uniform(0, PAUSE))[0]:
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()} - {os.getpid()}
        threads = threads_of(chance.choice(sorted(pid for pid in pids if network_of(pid) == network)))
        share = chance.choice((0.5, 1))
        (seconds,) = chance.choices(list(HOLDS), HOLDS.values())
        hold([thread for thread in threads if chance.random() < share], seconds)


if __name__ == "__main__":
    main(sys.argv[1])
