"""The load that faults.Load runs in each worker's process. It checks every byte that it reads."""

import collections
import itertools
import random
import threading
import time

import tenure

STAMP = 32
HELD = 12
PAUSE = 0.002


class Churn(threading.Thread):
    def __init__(self, worker):
        super().__init__(daemon=True)
        self.worker = worker
        self.name = f"{worker.head}.{worker.slot}"
        self.chance = random.Random(self.name)
        self.serials = itertools.count()
        self.held = []
        self.counts = collections.Counter()
        self.slowest_claim = 0
        self.failure = None
        self.stopping = False
        self.start()

    def run(self):
        try:
            while not self.stopping:
                self.attempt(self.claim if len(self.held) < HELD else self.release)
                time.sleep(PAUSE)
        except Exception as error:
            self.failure = error

    def attempt(self, step, *arguments):
        try:
            step(*arguments)
        except (tenure.Fenced, tenure.Refused, tenure.Unavailable) as error:
            self.counts[type(error).__name__] += 1
            return False
        return True

    def claim(self):
        began = time.monotonic()
        claim = self.worker.claim(self.chance.randint(1, 8))
        self.slowest_claim = max(self.slowest_claim, time.monotonic() - began)
        self.check(claim, bytes(STAMP))
        stamp = f"{self.name}.{next(self.serials)}".encode().ljust(STAMP)
        claim.write(claim.size - STAMP, stamp)
        self.held.append((claim, stamp))
        self.counts["claims"] += 1

    def release(self):
        claim, stamp = self.held.pop(self.chance.randrange(len(self.held)))
        self.check(claim, stamp)
        if not claim.release():
            self.counts["Fenced"] += 1

    def check(self, claim, expected):
        found = claim.read(claim.size - STAMP, STAMP)
        assert found == expected, f"block {claim.blocks[-1]} has {found}, not {expected}"

    def claims(self):
        if self.failure:
            raise self.failure
        return self.counts["claims"]

    def finish(self):
        """Stops, and returns the blocks that it still holds."""
        self.stopping = True
        self.join()
        self.claims()
        self.held = [entry for entry in self.held if self.attempt(self.check, *entry)]
        return [block for claim, _ in self.held for block in claim.blocks]
