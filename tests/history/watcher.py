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

HELD = "Rt"  # wants a core, or is stopped by a tracer
# Waits for a disk, a page or a lock. A daemon's stall stops every clock, and this may be its own doing.
IN_KERNEL = "D"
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
        self.stat = os.open(self.folder / "stat", os.O_RDONLY)
        self.ran = self.since = self.stalled = None

    def actor(self):
        """Its process's name, if that is recorded. One that is still starting does not show it yet."""
        *words, last = (self.folder / "cmdline").read_bytes().rstrip(b"\0").split(b"\0")
        return json.loads(last)["name"] if words and words[-1].endswith(b"roles.py") else None

    def look(self, moment):
        ran = None
        with contextlib.suppress(OSError):  # it has ended
            stat = os.pread(self.stat, 64, 0).decode(errors="replace")
            name_and_state = stat[: stat.rindex(")") + 3]
            if (state := name_and_state[-1]) in HELD or (state == IN_KERNEL and self.actor()):
                ran = (self.folder / "schedstat").read_bytes().split()[0]
                if ran == self.ran and moment - self.since > STALL:
                    self.stalled = self.stalled or {"of": self.actor(), "thread": name_and_state}
        if ran != self.ran:
            if self.stalled:
                self.tape.write(stall=[self.since, moment], **self.stalled)
            self.ran, self.since, self.stalled = ran, moment, None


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
