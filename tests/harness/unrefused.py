"""Claims that fit, and may be refused only if the machine has held up the test or a daemon."""

import contextlib
import threading
import time
from pathlib import Path

import tenure
from faults import when_granted

TICK = 0.02
# A claim is refused only after 0.5 s of a device's silence, or 0.8 s without a move that usually takes 0.2 s.
LEAST_STALL = 0.25


def thread_states(pids):
    """Each thread's seconds on a core and in wait for one, and whether it is now anything but asleep."""
    for folder in (folder for pid in pids for folder in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):  # it has ended
            ran, waited = (int(each) / 1e9 for each in (folder / "schedstat").read_bytes().split()[:2])
            yield folder, (ran, waited, (folder / "stat").read_bytes().rpartition(b") ")[2][:1] in b"RD")


class Stalls(contextlib.AbstractContextManager):
    """Measured from outside. A thread that sleeps or computes is not stalled."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.pids = ["self", *(daemon.pid for daemon in cluster.devices + cluster.managers)]
        self.samples = []  # start, end, and the longest that some thread was found to have been held up
        self.over = threading.Event()
        self.thread = threading.Thread(
            target=self.watch, args=[time.monotonic(), [*thread_states(self.pids)]]
        )
        self.thread.start()

    def watch(self, since, states):
        while not self.over.wait(TICK):
            before = dict(states)
            states = [*thread_states(self.pids)]
            now, longest = time.monotonic(), 0
            for thread, (ran, waited, awake) in states:
                had_run, had_waited, was_awake = before.get(thread, (0, 0, False))
                stands = awake and was_awake and ran == had_run
                longest = max(longest, now - since if stands else min(waited - had_waited, now - since))
            # If the whole machine stood still, only this thread's lateness shows it.
            self.samples.append((since, now, max(longest, now - since - 5 * TICK)))
            since = now

    def between(self, start, end):
        while not self.samples or self.samples[-1][0] < end:
            assert self.thread.is_alive()
            time.sleep(TICK)
        return sum(stall for first, last, stall in self.samples if first < end + TICK and start < last)

    def __exit__(self, *error):
        self.over.set()
        self.thread.join()


class Unrefused:
    def __init__(self, stalls, reserved=False, excuses=9):
        self.excuses = excuses
        self.stalls, self.worker = stalls, stalls.cluster.connect(0)
        self.claim = self.worker.reserve().take if reserved else self.worker.claim

    def __call__(self, blocks, **options):
        began = time.monotonic()
        try:
            return self.claim(blocks, **options)
        except tenure.Refused as refusal:
            # A device's silence may have begun before the call, while the others still had room.
            ended = time.monotonic()
            assert self.stalls.between(min(began, ended - 0.6), ended) > LEAST_STALL, refusal
            assert self.excuses > 0, refusal
            self.excuses -= 1
        claim = when_granted(self.claim, blocks, **options)
        time.sleep(0.8)  # for so long after a refusal, small claims wait for no move
        return claim
