"""Writes of any size at any offset, on memory that others have just used. It only calls and records."""

import itertools
import re

import cells

RUNS = [re.compile(re.escape(bytes([value])) + b"+") for value in range(256)]
MOST_RUNS = 200  # far more than the writes to one claim can make
EDGES = (4096, 256 << 10, cells.BLOCK)  # the device's pages, chunks and blocks


def runs_in(data):
    """The bytes as pairs of a value and how often it repeats."""
    runs, at = [], 0
    while at < len(data) and len(runs) < MOST_RUNS:
        end = RUNS[data[at]].match(data, at).end()
        runs.append([data[at], end - at])
        at = end
    return runs


def place(claim, offset, size):
    first, last = cells.at(offset), cells.at(offset + size - 1)
    return {"claim": claim.id, "offset": offset, "size": size, "first": first, "count": last - first + 1}


class Scribbler:
    """One thread. A timeout interrupts three of its writes in ten, and faults interrupt more."""

    REST = 40  # times the load's pace

    def __init__(self, user):
        self.user = user
        self.random = user.random

    def live(self):
        while not self.user.phases.resting.wait(
            self.random.expovariate(1 / (self.REST * self.user.load.options.pace))
        ):
            if claim := self.user.claim(self.random.randint(1, 2), False, 0.5):
                self.use(claim)
                self.user.release(claim, 0.5)
        return []

    def some_size(self):
        return 1 + self.random.getrandbits(self.random.choices([self.random.randrange(20), 21], [50, 1])[0])

    def use(self, claim):
        edge = self.random.choice(EDGES)
        middle = self.random.randrange(0, claim.size + 1, edge)
        for _ in range(self.random.randint(1, 4)):
            size = self.some_size()
            offset = middle - self.random.choice([0, size, self.random.randint(-size, 2 * size)])
            offset = min(max(offset, 0), claim.size - 1)
            size = min(size, claim.size - offset)
            self.write(claim, offset, size)
            margin = self.random.choices([1, 5000, 300_000], [4, 8, 1])[0]
            self.read(claim, max(0, offset - margin), min(claim.size, offset + size + margin))
        if self.random.random() < 0.03:
            self.read(claim, 0, claim.size)

    def cut(self, size):
        """Up to four pieces, some of which may be empty."""
        cuts = sorted(self.random.randint(0, size) for _ in range(self.random.choice([0, 0, 1, 3])))
        return [end - start for start, end in itertools.pairwise([0, *cuts, size])]

    def write(self, claim, offset, size):
        runs = [[self.random.randint(1, 255), piece] for piece in self.cut(size)]
        buffers = [bytearray([value]) * piece for value, piece in runs]
        data = buffers if len(buffers) > 1 else buffers[0]
        timeout = 10 ** self.random.uniform(-5, -2.5) if self.random.random() < 0.3 else 0.5
        fields = place(claim, offset, size) | {"runs": runs, "buffers": len(buffers), "timeout": timeout}
        self.user.call("write_bytes", lambda: claim.write(offset, data, timeout), **fields)
        for buffer in buffers:
            buffer[:] = b"\xdd" * len(buffer)  # shows in the pool if the library still uses it

    def read(self, claim, start, end):
        buffers = [bytearray(b"\xee") * piece for piece in self.cut(end - start)]
        self.user.call(
            "read_bytes",
            lambda: claim.read_into(start, buffers if len(buffers) > 1 else buffers[0], 0.5),
            lambda _: {"runs": runs_in(b"".join(buffers))},
            **place(claim, start, end - start),
            buffers=len(buffers),
            timeout=0.5,
        )


class Striper(Scribbler):
    """Its writes are long enough for several connections to share them."""

    REST = 200

    def some_size(self):
        return self.random.randint(1 << 20, 3 << 20)
