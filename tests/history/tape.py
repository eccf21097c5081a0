"""Writes one process's part of a history. tests/history/README.md has the format."""

import asyncio
import contextlib
import itertools
import json
import os
import socket
import threading
import time
from pathlib import Path

VERSION = 1
TICK = 0.01
STALL = 0.02

# One value for all processes of a machine, so that they share a monotonic clock that reads as Unix time.
EPOCH = float(os.environ.setdefault("TENURE_HISTORY_EPOCH", repr(time.time() - time.monotonic())))


def now():
    return time.monotonic() + EPOCH


class Lines:
    """JSON lines, each with the kernel before write() returns, so that SIGKILL loses none."""

    def __init__(self, path):
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)

    def write(self, **fields):
        os.write(self.descriptor, json.dumps(fields, separators=(",", ":")).encode() + b"\n")


class Tape(Lines):
    def __init__(self, folder, name, role, head=None):
        super().__init__(Path(folder) / f"{name}.tape")
        self.name = name
        self.numbers = itertools.count()
        self.write(history=VERSION, name=name, role=role, head=head, machine=socket.gethostname())

    def call(self, op, function, describe=lambda value: {"value": value}, **arguments):
        """Records the call before it is made, and then its outcome. Returns (value, exception)."""
        number = next(self.numbers)
        self.write(call=number, op=op, start=now(), **arguments)
        value = failure = None
        start = now()
        try:
            value = function()
        except Exception as error:
            failure = error.with_traceback(None)  # a traceback would keep a dropped claim alive
        return self.finish(number, start, value, failure, describe)

    async def call_async(self, op, call, describe=lambda value: {"value": value}, **arguments):
        """The same for a coroutine. Calls that are gathered are all recorded before any is made."""
        number = next(self.numbers)
        self.write(call=number, op=op, start=now(), **arguments)
        await asyncio.sleep(0)
        value = failure = None
        start = now()
        try:
            value = await call
        except Exception as error:
            failure = error.with_traceback(None)
        return self.finish(number, start, value, failure, describe)

    def call_each(self, op, function, describe, arguments):
        """Records a batch as one call for each of `arguments`. `function` returns a result for each."""
        numbers = [next(self.numbers) for _ in arguments]
        for number, each in zip(numbers, arguments, strict=True):
            self.write(call=number, op=op, start=now(), batch=numbers[0], **each)
        start = now()
        try:
            results = function()
        except Exception as error:
            results = [error.with_traceback(None)] * len(numbers)
        end = now()
        outcomes = [(None, each) if isinstance(each, Exception) else (each, None) for each in results]
        return [
            self.finish(number, start, *outcome, describe, end)[0]
            for number, outcome in zip(numbers, outcomes, strict=True)
        ]

    def finish(self, number, start, value, failure, describe, end=None):
        end = end or now()
        if failure is None:
            outcome = describe(value)
        else:
            detail = getattr(failure, "reason", None) or getattr(failure, "cause", None)
            outcome = {"error": type(failure).__name__, "detail": detail, "message": str(failure)}
        self.write(done=number, start=start, end=end, **outcome)
        return value, failure

    def note(self, op, **fields):
        moment = now()
        self.write(call=next(self.numbers), op=op, start=moment, end=moment, **fields)

    def tick(self, since, least=STALL):
        """Notes a stall if a sleep of TICK, begun at `since`, ended late. Returns the time."""
        moment = now()
        if moment - since > TICK + least:
            self.write(stall=[since + TICK, moment])
        return moment

    def measure_stalls(self):
        def measure():
            moment = now()
            while True:
                time.sleep(TICK)
                moment = self.tick(moment)

        threading.Thread(target=measure, daemon=True).start()

    def measure_starvation(self):
        """Notes as stalls the time that this process's threads spend waiting for a core.

        The scheduler favors a thread that sleeps, so that one's lateness misses what a busy thread suffers,
        and with it every thread that waits for its lock.
        """

        def measure():
            since, before = now(), waits_for_a_core()
            for number in itertools.count():
                time.sleep(10 * TICK)
                waits, moment = waits_for_a_core(), now()
                added = [wait - before.get(thread, 0) for thread, wait in waits.items()]
                seconds = max(0, *added, min(sum(added), moment - since))
                if seconds > STALL:
                    self.write(stall=[moment - seconds, moment])
                since, before = moment, waits
                if number % 5 == 0:
                    self.note("alive")  # shows a hang of every other thread, even if a kill ends it

        threading.Thread(target=measure, daemon=True).start()

    def note_exit(self):
        time.sleep(25 * TICK)  # for the meters to record the last stall
        self.note("exit")


def waits_for_a_core():
    """Each thread's total so far, in seconds."""
    waits = {}
    for thread in os.listdir("/proc/self/task"):
        with contextlib.suppress(OSError), open(f"/proc/self/task/{thread}/schedstat", "rb", 0) as file:
            waits[thread] = int(file.read(100).split()[1]) / 1e9
    return waits
