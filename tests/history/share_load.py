"""Hosts that all want more than the pool has. It only calls and records."""

import collections
import time

from tape import now
from worker_load import Load, User, heard

import tenure

# At the start of each period, by the clock, one host lets all its blocks go, and the others take them.
PERIOD = 8.0
ABSENCE = 1.5
BLOCKS = 8


class ShareLoad(Load):
    def jobs(self):
        return [Hoarder(self, 0).live], []

    def is_away(self):
        heads = self.options.heads or range(self.worker.pool_hosts)
        return heads[int(now() / PERIOD) % len(heads)] == self.worker.head and now() % PERIOD < ABSENCE


class Hoarder(User):
    """A host's only thread. It gives up its oldest claims when it is refused, or else when it is asked."""

    def live(self):
        self.held = collections.deque()
        self.requests = self.worker.release_requests()
        self.evicts = self.load.options.habit == "evicts"
        since = noted = now()
        while not self.phases.resting.wait(0.002):
            if self.load.is_away():
                self.let_go(len(self.held))
                since = now()
                continue
            self.answer()
            self.grow()
            if now() > noted + 0.1:
                if self.has_lost_claims():
                    since = now()
                self.load.tape.note("hoard", since=since, held=BLOCKS * len(self.held))
                noted = now()
        time.sleep(0.5)  # the other hosts stop, so these blocks are left for the census
        self.let_go(1)
        return list(self.held)

    def grow(self):
        for _ in range(4):
            wait = len(self.held) * BLOCKS < self.worker.pool_blocks // 8 and self.random.random() < 0.3
            if claim := self.claim(BLOCKS, False, 0.9, wait):
                self.held.append(claim)
                self.write(claim, 0, 1, 0.2)
            elif self.evicts and self.held:
                self.let_go(1)
                if claim := self.claim(BLOCKS, False, 0.5):
                    self.held.append(claim)
                break
            else:
                break

    def answer(self):
        amount = 0
        while request := self.requests.get(0):
            self.load.tape.note("heard", **heard(request))
            amount = request.amount if request.shortage else amount
        if not self.evicts:
            self.let_go(-(-amount // BLOCKS))

    def let_go(self, count):
        for _ in range(min(count, len(self.held))):
            self.release(self.held.popleft(), 0.5)

    def has_lost_claims(self):
        """A fence takes all the claims on a device, so the oldest of each tells."""
        oldest = {
            claim.blocks[0] * self.load.options.devices // self.worker.pool_blocks: claim
            for claim in reversed(self.held)
        }
        if not any(self.is_lost(claim) for claim in oldest.values()):
            return False
        for claim in list(filter(self.is_lost, self.held)):
            self.held.remove(claim)
            self.release(claim, 0.05)
        return True

    def is_lost(self, claim):
        return isinstance(self.read(claim, 0, 1, 0.02), tenure.Fenced)
