"""Hand-overs that take several requests at each end. It only calls and records."""

import time

from worker_load import PATIENT, Load, User

ONE_REQUEST = 4095  # blocks of an offer
GIVERS = 3
ROUND = 3.0  # seconds


def several_requests(chance):
    return ONE_REQUEST + chance.choice([1, 2, chance.randint(3, ONE_REQUEST), ONE_REQUEST + 2])


class BulkLoad(Load):
    def jobs(self):
        _, receivers = super().jobs()
        return [Giver(self, f"giver {number}").live for number in range(GIVERS)], receivers


class Giver(User):
    """All of them give at the same moments, and to the same host."""

    def receiver(self):
        heads = self.load.options.heads
        return heads[int(time.time() / ROUND) % len(heads)]

    def live(self):
        while not self.phases.resting.is_set():
            if not self.held and (claim := self.claim(several_requests(self.random), False, PATIENT)):
                self.held.append(claim)
                for _ in range(3):
                    self.write(claim, *self.some_cells(claim), PATIENT)
                if self.random.random() < 0.2:
                    self.release_blocks(claim)
            if not self.phases.resting.wait(ROUND - time.time() % ROUND) and self.held:
                self.give(self.held.pop())
        return self.held
