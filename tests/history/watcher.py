"""Notes the stalls that no process's own meter sees: those of a single thread, a daemon or a core.

Arguments: the history's folder, and a name for the tape. It watches its parent and the parent's other
children, until its input ends. A thread that sleeps or computes is never stalled, so a program's own
slowness excuses nothing.
"""

import contextlib
import json
import os
import select
import sys
from pathlib import Path

from tape import STALL, TICK, Tape, now, waits_for_a_core

HELD = b"RDt"  # wants a core, waits for a page or a lock in the kernel, or is stopped by a tracer
LOOKS_PER_LISTING = 3
BLIND = 0.06  # a look that is this late may have missed a stall that matters, and so counts as one


def sleep(seconds):
    """Returns whether to go on."""
    return not select.select([sys.stdin], [], [], seconds)[0]


def watch_core(tape, core):
    """While a virtual core stands still, its timers do not fire, so their threads only seem to sleep."""
    os.sched_setaffinity(0, [core])
    since, before = now(), sum(waits_for_a_core().values())
    while sleep(STALL):
        waits, moment = sum(waits_for_a_core().values()), now()
        if moment - since - (waits - before) > 2 * STALL:
            tape.write(stall=[since + STALL, moment], core=core)
        since, before = moment, waits


class Thread:
    def __init__(self, tape, folder):
        self.tape = tape
        self.folder = Path(folder)
        words = (self.folder / "cmdline").read_text().split("\0")
        self.stat = os.open(self.folder / "stat", os.O_RDONLY)
        self.of = json.loads(words[-2])["name"] if words[1:] and words[-3:][0].endswith("roles.py") else None
        self.ran = self.name = None
        self.since = self.until = 0

    def look(self, moment):
        ran = name = None
        try:
            stat = os.pread(self.stat, 64, 0)
            name = stat[: stat.rindex(b")") + 3]
            if name[-1] in HELD:
                ran = (self.folder / "schedstat").read_bytes().split()[0]
        except OSError:  # it has ended
            pass
        if ran != self.ran:
            if self.until - self.since > STALL:
                self.tape.write(stall=[self.since, moment], of=self.of, thread=self.name.decode())
            self.ran, self.since = ran, moment
        if ran:
            self.until, self.name = moment, name


def thread_folders(pid):
    with contextlib.suppress(OSError):
        yield from (f"/proc/{pid}/task/{each}" for each in os.listdir(f"/proc/{pid}/task"))


def family():
    for folder in thread_folders(os.getppid()):
        yield folder
        with contextlib.suppress(OSError):
            for child in set(map(int, Path(folder, "children").read_text().split())) - {os.getpid()}:
                yield from thread_folders(child)


def watch_threads(tape):
    threads, moment = {}, now()
    while True:
        folders = set(family())
        for folder in folders - set(threads):
            with contextlib.suppress(OSError):
                threads[folder] = Thread(tape, folder)
        for _ in range(LOOKS_PER_LISTING):
            for thread in threads.values():
                thread.look(moment)
            if not sleep(TICK):
                return
            moment = tape.tick(moment, BLIND)
        for folder in set(threads) - folders:
            os.close(threads.pop(folder).stat)


def main(folder, name):
    tape = Tape(folder, name, "machine")
    cores = os.sched_getaffinity(0)
    for core in cores:
        if not os.fork():  # threads would wait for each other's hold on the interpreter
            watch_core(tape, core)
            return
    watch_threads(tape)
    for _ in cores:
        os.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
