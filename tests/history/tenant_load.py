"""A host's only worker, with one thread, which stays at its quota. It only calls and records."""

from worker_load import PATIENT, Load, User

import tenure

MOST_HELD = 50  # claims, of up to 3 blocks: the pool always has room


class TenantLoad(Load):
    def jobs(self):
        self.tape.note("tenant")
        return [Tenant(self, 0).live], []


class Tenant(User):
    def live(self):
        while not self.phases.resting.wait(0.01):
            count = self.random.choice([1, 1, 2, 3])
            if len(self.held) < MOST_HELD and (claim := self.claim(count, False, PATIENT)):
                self.held.append(claim)
                self.read(claim, 0, 1, 0.2)
            elif self.held:
                claim = self.random.choice(self.held)
                lost = isinstance(self.write(claim, 0, 1, 0.2), tenure.Fenced)
                if lost or self.random.random() < 0.02:
                    for each in self.random.sample(self.held, self.random.randint(1, len(self.held))):
                        self.retire(each, PATIENT)
        return self.held
